# `bulk-load-gets-saves-refused`

**Found by** an independent test of the fix for `bulk-load-fails`.

**How it showed.** Beside a bulk load, a game with 200 inserts a second had about 1% of its saves of existing keys refused as busy.

**Cause.** Once a client's line of inserts is long, `LogWriter::inserts_back_up` refuses writes of that shard, since a put is not known to be an insert until it has looked. At the slowest pace, eight inserts made a long line.
A key that the client remembers [was already spared](fewer-inserts-may-wait.md), but this game had yet to meet its keys.

**Fix.** The refusal is meant for loaders, whose unknown keys are all new. So each write of an unknown key that turns out to exist lets eight more inserts wait without a refusal, up to 1,024.

**Cost.** Such a client can put 1,024 inserts in 3 s past the pace, and so can a loader that finds a ninth of its keys present. A write of an unknown key costs one addition.

**What remains.** A client with over 1,024 waiting inserts, or with over eight of them for each such save, counts as a loader. Its saves of unknown keys are then refused with its inserts, as the manual says.
To refuse only the insert after its look would make "busy" a result of a put, which programs that follow the manual do not repeat.

**Tests.** `AGameBesideABulkLoadGetsNoSaveRefused` fails without the fix. The bug's script passes.
