# `fewer-inserts-may-wait`

**Found by** a review of the tests. `InsertsThatWaitGetNoSaveRefused` had gone from 200 inserts to 95.

**How it showed.** With 200 inserts and no keeper to grow the index, the save of an existing key was refused.

**Cause.** Inserts that wait have an allowance, so that they end in time. Once it was used up, the client refused every write of the shard.

**Fix.** A write of a key that the client remembers is not refused for inserts.

**Test.** The story has 200 inserts again, and was seen to fail first. It now hands the save straight to the client, because the simulated game keeps ordinary writes behind any that was refused. Inserts beyond the allowance are still refused, and then repeated.
