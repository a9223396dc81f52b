# other-write-with-a-used-id-is-dropped

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** A refund with the id of its order's debit ended as applied and changed nothing. So did a second put of other bytes.

**Cause.** Nothing but the id was compared.

**Fix.** A note beside the id has a digest of the write. Another write ends with the new status `TESSERA_SPENT`, which is neither applied nor not applied. [The design](../repeats.md) has the options and the costs.

**Tests.** `Operations.ARequestIdIsSpentOnlyByAnAppliedWrite` and `AFailoverHidesAnIncrement`. The simulator's seeds now change a quarter of their repeats. The script is `other-write-with-a-used-id-is-dropped`.
