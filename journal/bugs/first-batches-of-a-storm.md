# `first-batches-of-a-storm` and `storm-leaves-out-its-first-seconds`

**Found by** a trace of [`overload-collapse`](overload-collapse.md). It is **open**.

**How it shows.** When 1,800 clients start at once on a few cores, requests of their first batches reach their deadlines.

**Cause.** A client learns of an overload from replies, and has had none when it accepts its first batch.

**Tried.** A client that has waited for a processor [now limits that batch](../resting-clients.md#first-batches). That took the failures from about 100,000 to between 0 and 2,340, and stays. It cannot help where the servers or their links are what is crowded.
A limit on every first batch was not tried, because it would refuse any game whose first tick has more requests, on an idle cluster too.

**Tests.** `overload-collapse` leaves out the first six seconds of each storm. The script `first-batches-of-a-storm` judges every second, but shows the bug only in some runs. The story `ACrowdSendsItsFirstBatchesAtOnce` is the expected failure.
