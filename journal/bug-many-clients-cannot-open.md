# `many-clients-cannot-open`

**Found by** the manual, after a run of `benchmarks/fleet.py`.

**How it showed.** Of 1,800 clients that opened together on 8 cores, some missed their 2 s, with an error that blamed a server which they had not been waiting for.

**Cause.** The error named the first server of the configuration, or any that had failed, whichever servers were still being asked. The delay is CPU time: each client connects to every server of a group as it opens, and the 1,800 took about 16 CPU-seconds and the servers 12, on 8 cores.

**Fix.** The error names a server whose answer was outstanding, and the setting that ran out.

**Still open.** Nothing was changed about the time. The script passed once, but later 16 clients failed on a quiet machine, and 5 to 382 on a busy one. With no further server asked when the first is slow, 4 to 61 still failed, so that is not the cause.

**Tests.** The story `TheServersAreTooSlowForAnOpen`, and the script.
