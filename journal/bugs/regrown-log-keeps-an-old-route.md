# A client kept its route when a log grew again by other extents

An independent test found this loss in the simulator. It came with [growth within an epoch](../log-sizes.md), and was in no release.

A keeper dies when only one server has the commit that adds a log's extents, and a client hears of it there. etcd goes back, and that server is gone by the time of `recover-etcd`. The client is idle while another shard takes those extents and this log grows again. It then fetches the new view, but kept its route, since the epoch and the log's size were the same. Its confirmed puts went to memory that was not the log's, and answered "lost".

`Route::has_the_log_of` now compares the extents too. `AWriterSleepsWhileALogGrowsTwiceToOneSize` catches the mutant `logs_of_one_size_are_alike` in 20 seeds of 20.

A reader seemed to need a rule as well, since it might take the wrong extents' bytes for damage. A story for that passed 20 seeds of 20 without one. A client that has slept for so long has no lease, so it fetches the view before it reads. The only other comparison of logs' sizes is in `Rehash::outdated`, which lives within one keeper's term.
