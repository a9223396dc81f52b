# keys-lists-a-key-twice

**Found by.** An independent test of the clients. No release had it.

**How it showed.** While other keys were added, `KEYS` gave up to 7,083 names for 5,000 unchanged keys, and `DBSIZE` counted 1.4 million of under one million.

**Cause.** A scan starts a shard again when its index has been resized, and both commands added up every page.

**Fix.** A page of a scan names its shard, and says when it starts that shard again. `DBSIZE` then forgets the shard's count. `KEYS` keeps a set of the current shard's names, which also drops a key
that was deleted and set again in a later slot.

**Cost.** `KEYS` takes about 64 bytes more for each matching key of one shard.

**Test.** `Commands.AWalkThatStartsAgainCountsAndListsEachKeyOnce` and `tests/repros/keys-lists-a-key-twice.py`.
