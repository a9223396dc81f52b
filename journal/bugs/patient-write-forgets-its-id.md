# `patient-write-forgets-its-id`

**Found by** an independent test of the core.

**How it showed.** An increment with a request id and a timeout of an hour waited out a pause of the servers of 15 minutes, and was applied. Another client repeated it a second later, and it was applied again.

**Cause.** The id's 15 minutes counted from when the write began, so any wait of over five cut into the promised ten.

**Fix.** They count from each time that the write logs its record. To count from the plan would not do, because a write keeps its plan while it waits for room, and when it logs again after a fault.

**Cost.** A write with an id reads the clock once more, and a key keeps the id longer by the time that the write waited.

A record that is applied long after it was logged is [another bug](replayed-write-forgets-its-id.md).

**Tests.** The story `PatientWritesKeepTheirIds`, the mutant `ids_from_begin`, and the script, which takes 16 minutes.
