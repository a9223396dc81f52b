# TLS key updates held a thread, and with it every write

**Found by** an independent test. It needed no login.

**Cause.** OpenSSL takes records that have no data within one `SSL_read`, for as long as more have arrived. The thread never returned to its loop, so the limit on a login never fired, and other threads' writes waited for it to read its sockets.

**Fix.** One read takes at most its room and 32 KiB from the kernel. That covers padding and empty records too. A count of key updates would not, and ending such connections would hit clients that pad.

**Tests.** `TlsReads.AReadEndsAmidRecordsThatHaveNoData`, and the script.
