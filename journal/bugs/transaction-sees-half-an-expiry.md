# `transaction-sees-half-an-expiry`

**Found by** an independent test of the client libraries.

**How it showed.** With no fault, a commit kept one of two keys that expired together, and another was applied on two conditions that were never both true.

**Cause.** Each key's expiry was judged as it got its intent, and a value under an intent stays.

**Fix.** Once all its intents stand, a transaction reads the time, and starts again if a value on which it rests may be due (`client/transaction/expiries.cpp`). Its commit comes later still. So if such a value ends within 3 s of the deadline or before, gets wait for the transaction, as they do when it checks versions. A snapshot waits out an expiry that only some clocks have reached.

One time for all keys, taken at the start, was rejected: another client may remove a later value before the transaction reaches it.

**Cost.** A batch of steps that tests such a short-lived value takes two attempts. A transaction cannot commit on a value that is always renewed for less time than one attempt takes.

One gap remains. A commit that has ended as unknown may be held up for over 3 s more, and then land after the expiry, if no other client has met its intents since they were 3 s old.

**Tests.** The stories `TwoKeysExpireAfterEachMessage` and `AGetFollowsAnExpiryAfterEachMessage`, each with a mutant, and the script.
