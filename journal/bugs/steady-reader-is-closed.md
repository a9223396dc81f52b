# steady-reader-is-closed

**Found by.** An independent test of the gateway.

**How it showed.** A client that read its replies at 12 kB/s was closed after 60 s, with 9,222 `INCR`s applied and 2,168 answered.

**Cause.** The gateway took its own calls of `send` for the movement of bytes. The kernel holds 4 MiB, and takes more only when a third of that has
gone.

**Fix.** It asks the kernel how many bytes the client has read, or has acknowledged if it is on another machine. It also closes a stuck connection
only when memory is short, since nothing else is gained by that.

**Cost.** Two queries of the kernel each second, for a connection with unsent replies.

**Test.** `tests/repros/steady-reader-is-closed.py`, which takes 70 s.
