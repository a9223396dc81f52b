# `many-clients-cannot-open`

**Found by** the manual, after a run of `benchmarks/fleet.py`.

**How it showed.** Of 1,800 clients that opened together on 8 cores, some missed their 2 s, with an error that blamed a server which they had not been waiting for.

**Cause.** The error named the first server of the configuration, or any that had failed, whichever servers were still being asked. The cause of the delay itself was not traced.

**Fix.** The error names a server whose answer was outstanding, and the setting that ran out. Nothing was changed about the time: a client already asks one server first and others only when that is slow, and in the new script 0 of 1,800 failed to open, in one run on a busy machine.

**Tests.** The story `TheServersAreTooSlowForAnOpen`, and the script.
