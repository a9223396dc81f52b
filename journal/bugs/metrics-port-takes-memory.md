# `metrics-port-takes-memory`

**Found by** an earlier independent test.

**How it showed.** One request to the metrics port, which asks for no login, grew a keeper or a gateway by all that it sent.

**Cause.** cpp-httplib 0.11's limit covers neither headers nor chunks.

**Fix.** The endpoint is built on Boost.Beast. It reads at most 8 KiB of a request and no body, keeps 64 connections, and gives each 10 s.

**Cost.** Boost's headers are needed to build.

**Tests.** `MetricsEndpoint.HangsUpOnALongRequestAndServesBesideIdleConnections`, and `tests/repros/metrics-port-takes-memory.py`.
