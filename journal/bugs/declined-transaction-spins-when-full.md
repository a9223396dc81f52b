# `declined-transaction-spins-when-full`

**Found by** an independent test of the client libraries.

**How it showed.** In a full cluster, a function whose id had been declined ran 27,000 times, until its deadline.

**Cause.** The refusal was taken for a lost race. Only an attempt under locks reported it, and a full shard takes none.

**Fix.** The plan says that it met the decline, and the transaction ends.

**Cost.** None.

**Tests.** `Transactions.ADeclinedIdIsNoLostRace`, and the script.
