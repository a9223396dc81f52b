# `burst-of-inserts-is-late`

**Found by** the simulator. It is **open**.

**How it shows.** Six clients insert 360 keys into an index of 16 slots, while each turn of the keeper takes up to 100 ms. In about one seed of 150, an accepted insert reaches its deadline of 10 s.

**Cause.** The second rehash ends 6 to 8 s after the first. It is sized by a count that lags, and so gives only about 570 slots. An insert that has waited for it may then wait for the log or for a third rehash.

**Tried.**

- A keeper's jobs all pause together, so a rehash got only one step beside each long fold. It now goes on while that fold does (`Scheduler::resize_index`). That stays. It took the failures in 300 seeds from four to two, which is too few to prove a gain.
- Serving the oldest write first in a client's line for the log left the same two seeds failing, and was taken out.

**Test.** The story `ABurstOfInsertsWaitsForAStillSlowerKeeper` is expected to fail.
