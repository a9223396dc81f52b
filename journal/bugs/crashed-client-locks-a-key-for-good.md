# `crashed-client-locks-a-key-for-good`

**Found by** an independent test of the fix of [hasty-clients-mset-undoes-a-later-write](hasty-clients-mset-undoes-a-later-write.md), which caused it.

**How it showed.** A game crashed in the middle of its pipelines. Every command on its key then got `UNAVAILABLE` until the gateway was restarted.

**Cause.** A connection that learned of the reset while it sent a reply ended at once, and nothing released the hold of its waiting write.

**Fix.** A hold is an object that its command owns, and ends with it. That costs nothing.

**Test.** The script.
