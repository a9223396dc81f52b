# `view-outgrows-its-room` and `failover-without-room`

**Found by** an independent test of the commands, and by the docs, which admitted the second.

With 120 servers and very long names, an edit was accepted after which no view fitted its place in the servers' directories, not even that of a failover. The spec was held to half of that place, but a view
names its members again, and those of two groups while it moves. `find_fault` now counts twice the largest group's members too, and leaves an eighth to the copies. Leaving a quarter refused one group of 60 with the longest names, which 0.1.0 took. With two groups of 64, that limits an
address and its rack to about 180 bytes together. The tests are `Spec.IsRefusedUnlessTheViewOfAShardBetweenTwoGroupsFits` and the script.

A failover that found no room for a new copy fenced, failed and began again, with a commit to etcd every 20 ms. The worker now looks for the room before it fences (`Worker::is_feasible`), and tries that fail all the same slow
down to one a second. That costs nothing. The test is the story `AFailoverFindsNoRoom`.
