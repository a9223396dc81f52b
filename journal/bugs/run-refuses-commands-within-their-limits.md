# `run-refuses-commands-within-their-limits`

**Found by** an independent test of 0.5.0.

**How it showed.** The second and third of three pipelined `ZREMRANGEBYSCORE`s got the `ERR` for 1 MiB, although each worked alone.

**Cause.** The commands of a run share one head and one budget of pages, and a limit became the reply of the command that met it.

**Fix.** A limit ends the run, whose commands then go one at a time. See the [kinds of refusal](../kinds-of-refusal.md).

**Tests.** `LimitsOnCluster.TheCommandsOfARunDoNotShareALimit`, and the script.
