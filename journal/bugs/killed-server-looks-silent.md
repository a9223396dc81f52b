# `killed-server-looks-silent`

**Found by** an independent test of the clients' record.

**How it showed.** A killed home with 4 GiB and no huge pages was noticed only by its silence, and service took 657 ms at best to return.

**Cause.** Linux frees a dead process's memory before it closes its sockets.

**Fix.** A server of over 1 GiB starts a process, `memd-closer`, which shares its table of descriptors and nothing else. It waits for a robust mutex that the server holds. The kernel hands that
on before it frees the memory, and the closer then closes every descriptor. It ignores signals, is continued when the server dies, and changes nothing if it is killed.

**What was rejected.** A child made with `CLONE_VM` can hold the memory until the server has gone, and passed the script too. But the server's process id then ends while its memory is still taken, so a
supervisor other than systemd would start the next server into a machine that is still full. Sums of resident sizes also count the memory twice. Shared memory gets no huge pages by default.

**Cost.** There is one more process, with the server's command line. A server that is started again within a moment of a death may find its port still taken, if the closer has had no processor yet.

**Tests.** `CloserDeathTest.*` and `tests/repros/killed-server-looks-silent.py`.
