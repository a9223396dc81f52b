# `overload-collapse` and `many-writers`

**Found by** earlier independent tests.

**How it showed.** Past its peak a cluster failed requests by the million and took healthy servers for dead. With 1,500 writers, open chunks filled the log and puts waited for seconds.

**Cause.** A server had one thread, on which the keepers' probes and folds queued behind clients. Clients fought for the log, and nothing made them send less.

**Fix.** Servers have several threads and answer probes apart, the keeper paces writers, and clients send larger batches less often while the homes are late. [Overload](overload.md) has the trials.

**Tests.** The stories in `tests/sim/client/overload_stories.cpp`, and both scripts, which need a quiet machine.
