# `large-fetches-stall-healthy-writes`

**Found by** an independent test of the fix for `deletes-ignore-the-memory-limit`.

**How it showed.** With 300 deletes of 1 MiB values waiting in a group that was paused but for its home, about half of the client's writes of a large value in the healthy group missed a timeout of 1 s.

**Cause.** All shards shared one line for memory, and a write keeps its share while it waits for standbys.

**Fix.** Each group has a line of its own, with an equal part of the limit.

**Cost.** Large writes that all go to one of several groups have less room. Each group may always fetch one record, so a very small limit can be passed by that much.

**Tests.** The story `LargeFetchesWaitForASilentGroup`, which fails with the mutant `one_line_for_fetches`, and the script.
