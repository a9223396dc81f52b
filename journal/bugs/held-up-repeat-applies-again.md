# `held-up-repeat-applies-again`

**It has since been fixed**, as [life-of-a-request-id](../life-of-a-request-id.md) tells. What follows is from when it was open.

**Found by** an independent check of the clients' record. 0.3.0 has it too.

**How it showed.** An order was applied. A client with a timeout of an hour repeated it a second later, but was cut off for 15 minutes, after which another client wrote the key. The repeat was then applied too.

**Cause.** That write dropped the id, which had run out. A client distrusts old ids only if it has logged a record of the write itself.

**Why it is open.** A client cannot tell a repeat from a first attempt, so it would have to refuse every write with an id that has waited for five minutes. But `patient-write-forgets-its-id` and its story require that a first attempt which has waited 16 minutes is applied,
as programs with long timeouts may expect. To have both, a caller would have to mark its repeats, which is a change to the API. No fix was built.

**Test.** The script, which takes 16 minutes.
