# `restarted-gateway-pays-twice`

**Found by** an independent test of 0.5.0.

**How it showed.** A payment got `UNKNOWN`, and its gateway was restarted with SIGTERM. A read showed the old gold, a crash of the home then applied the payment, and the client paid again.

**Cause.** Only the client that has left a write in doubt can settle it, and the gateway exited without doing so.

**Fix.** A gateway that stops first settles such writes, for up to 20 s. One that crashes cannot, and no other gateway knows of its writes, so the manual names `ONCE` for that case. To cover it too, every read would have to write its key.

**Tests.** `Stopping.SettlesAnUnknownWriteFirst`, and the script.
