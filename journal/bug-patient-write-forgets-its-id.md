# `patient-write-forgets-its-id` and `replayed-write-forgets-its-id`

The second is **open**.

**Found by** an independent test of the core. The second was found while fixing the first.

**How it showed.** An increment with a request id and a timeout of an hour waited out a pause of the servers of 15 minutes, and was applied. Another client repeated it a second later, and it was applied again.

**Cause.** The id's 15 minutes counted from when the write began, so any wait of over five cut into the promised ten.

**Fix.** They count from each time that the write logs its record. To count from the plan would not do, because a write keeps its plan while it waits for room, and when it logs again after a fault.

**Cost.** A write with an id reads the clock once more, and a key keeps the id longer by the time that the write waited.

**What remains.** A record that has been logged cannot change. If a failover or a paused home applies it over five minutes later, its id has less than ten left. To count from the write's deadline would mend that,
but a program with long timeouts would then fill a key's 4,096 ids and be refused. A second write that renews the id was not tried.

**Tests.** The story `PatientWritesKeepTheirIds`, the mutant `ids_from_begin`, and both scripts, which take 16 minutes. The second is expected to fail.
