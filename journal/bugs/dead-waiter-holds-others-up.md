# `dead-waiter-holds-others-up`

**Found by** the story `AWaiterDiesWithWordsOnSeveralShards`, in 4 of 150 seeds.

**How it showed.** A transaction waited twice 150 ms for one dead client.

**Cause.** Wait lists were read on the route's link, which fails until a request has vetted it. So a client that had yet to use a shard saw the dead client's words there only after it had waited for those elsewhere.

**Fix.** The lists need no vetting, and are read on the plain connection to the home. Both stories then passed 150 seeds.

**Cost.** None.

**Test.** `AWaiterDiesWithWordsOnShardsThatItsRivalHasNotUsed` failed 4 of 10 seeds before.
