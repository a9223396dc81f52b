# `rollback-forgets-other-keys-ids`

**Found by** an independent test.

**How it showed.** After `restore ARCHIVER --at TIME --overwrite`, an order on keys that are not archived paid twice.

**Cause.** The rollback dropped the request ids of every absent key.

**Fix.** It drops only those of the prefixes that the archive has whole.

**Test.** The script.
