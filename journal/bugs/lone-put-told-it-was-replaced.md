# `lone-put-told-it-was-replaced` and `put-answers-no-expiry`

**Found by** an independent test of the bindings, and one of the clients' record.

**How they showed.** After a crash, 9 of 50,286 puts by a key's only writer got the all-zero version, and the next conditional save failed. With four writers of one key, half the puts with a life of an hour answered that they never expire.

**Cause.** A plain put ends as overwritten when it sees a newer plain put in its slot. After a replay that newer put was its own record. And an overwritten put had its whole result cleared, where only the version should be.

**Fix.** A slot that shows one of the write's own numbers goes to the step that settles doubt, which compares the epoch too. An overwritten put answers with the expiry that it asked for. Neither costs anything.

**Tests.** The stories `AReplayAppliesALonePut` and `AnOverwrittenPutExpires`, the mutant `ow_by_itself`, and both scripts.
