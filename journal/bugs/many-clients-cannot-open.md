# `many-clients-cannot-open`

**Found by** the manual, after a run of `benchmarks/fleet.py`.

**How it showed.** Of 1,800 clients that opened together on 8 cores, some missed their 2 s, with an error that blamed a server which they had not been waiting for.

**Cause.** The error named the first server of the configuration, or any that had failed, whichever servers were still being asked. The delay is CPU time: each client connects to every server of a group as it opens, and the 1,800 took about 16 CPU-seconds and the servers 12, on 8 cores.

**Fix.** The error names a server whose answer was outstanding. And unless `connect_timeout_ms` is set, an open that has no view after 2 s no longer fails while a server is still answering it. It goes on for up to 10 s, and asks again
if connections that had opened broke off. A server that says nothing is still given up after `silence_ms`, so an open of a cluster that is down ends about as soon as before. A timeout that is set remains a firm limit.

**Tried.** With no further server asked when the first is slow, 4 to 61 clients still failed, so that was not the cause.

**Cost.** By default, an open that fails can take 10 s and not 2. That needs servers which answer each step within `silence_ms` and never finish, or a `silence_ms` that has been raised. With over 31 servers that are all silent, it takes a few tenths of a second over 2 s.

**Tests.** The stories `AnOpenOutlastsServersThatAreSlow` and `TheServersAreTooSlowForAnOpen`, and the script.
