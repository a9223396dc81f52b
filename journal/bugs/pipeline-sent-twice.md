# pipeline-sent-twice

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** A client stalled while it sent 300,000 `INCRBY`s, timed out, and sent them again, so one `INCRBY 100` gave 500.

**Cause.** The gateway read only 256 KiB ahead of the commands that it ran.

**Fix.** It reads ahead up to an eighth of `--buffer-memory`, and refuses the backlog if it is stuck for the timeout. It also recognises the writes
of a client that has timed out and sends them again. [Clients that send a pipeline again](../gateway-resent-pipelines.md) has the options that were
rejected.

**What failed.** A client that sent more after `QUIT` was at first taken for one that had timed out, and the next client's writes got `UNKNOWN`. Input that will
never run no longer counts as unanswered.

**Cost.** An innocent client that sends the same writes within 5 s of such a timeout gets `UNKNOWN`.

**Test.** `Limits.ALongPipelineIsReadWhileItsFirstCommandWaits`, `EitherOrder.WritesThatAClientSendsAgainAfterItsOwnTimeoutApplyOnce` and
`tests/repros/pipeline-sent-twice.py`.
