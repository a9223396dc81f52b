# `resize-on-an-overloaded-server`

**Found by** the simulator. It is **open**.

**How it showed.** If an index is resized just as its server's overload begins, an accepted request reaches the story's deadline of 4 s, in about three seeds of ten.

**Cause.** In the seed that was traced, the server's queue stayed short, and its shard's puts went on being accepted while they took 2 to 4 s. The rehash took 3 s to get ready, and then paused the shard for 1 s.
It was needless too: the index began to grow under mere overwrites, and the others that did so shrank again.

**Fix.** None yet. Allowing the longer queue of a pause only for real losses left two failures in 24 seeds. Two rules for admission each left four of the first ten seeds failing: a smaller burst while the client has only a share of the server, and a refusal once a write has waited 500 ms for chunks that keep coming.

**Test.** The story `OneServerIsOfferedFarMoreThanItCanTake` is expected to fail. A second one with larger indexes must pass.
