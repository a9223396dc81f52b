# A chosen key tripped another user's guard

**Found by** an independent test.

**How it showed.** A user abandoned an `INCRBY` of a key within its own prefix, and another user's `INCRBY` of a different key got `UNKNOWN`.

**Cause.** The guard knew a write by `std::hash` of its words, whose collisions anybody can compute. For a write that is safe to repeat it also hashed only a key's first 256 bytes.

**Fix.** The guard and the table of writes use SipHash with a secret of the process, over the whole key.

**Tests.** `Outcomes.AKeyWithTheSamePublicHashIsNotTakenForAResend`, and the script.
