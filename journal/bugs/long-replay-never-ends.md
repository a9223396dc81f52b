# `long-replay-never-ends`

**Found by** an independent test of the core, before the code at fault was released.

**How it showed.** A log of 4 GiB held 40 million records when its home died. With two keepers no get worked within 60 s, and with one it took 13 s.

**Cause.** The replay sorts its records without yielding. After 3 s the keeper called that thread stuck and left the shard to the other, which started again and met the same fate.

**Fix.** A thread counts as stuck after 3 s only if it uses no processor time. One that computes gets two minutes. Making this one sort yield would have left every other long computation, such as
building a large index, with the same fault.

**Cost.** A worker in an endless loop keeps its shard for two minutes. A replay of a log so far above the default size still takes over 10 s: the script took 15 s on a busy machine.

**Tests.** The story `AWorkerComputesForALongTime`, and `tests/repros/long-replay-never-ends.py`.
