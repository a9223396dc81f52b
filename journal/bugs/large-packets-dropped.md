# `large-packets-dropped`

**Found by** a replay of another system's public report.

**How it showed.** A home's switch port began to drop jumbo frames. Half of all puts failed for as long as the test ran, and no keeper failed it over.

**Cause.** Probes were a few bytes long. A worker's own connection did stall, but each new handshake made it forget that.

**Fix.** A second prober exchanges 9 KB each way with every server once a second, and allows 3 s. Its suspects count like those of the first. Making the usual probes large was
not tried, because they would then wait in a busy server's queue and be lost far more often on a lossy link, with only 400 ms allowed.

**Cost.** One more connection, and about 22 KB a second, from each keeper to each server.

**Tests.** The story `TheHomesLinkDropsLargePackets`, and `tests/repros/large-packets-dropped.py`.
