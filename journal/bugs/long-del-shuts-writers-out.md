# `long-del-shuts-writers-out`

**Found by** an independent test of the fix of [unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md), which caused it.

**How it showed.** While a `DEL` of 600,000 keys ran, a `SET` of one that it had removed got `UNAVAILABLE`.

**Cause.** A command that goes key by key held all its keys until it ended.

**Fix.** It lets go of those that it has passed.

**Cost.** 16 bytes for each key. A write of a key that it has yet to reach still waits, and may be refused, because the command would undo it.

**Why that stays.** If the write passed and the command skipped its key, a write that then failed would leave the key undeleted, and an `INCR` would build on the old value. The command could take wanted keys out of turn instead. That needs requests between threads in the code that orders abandoned writes, where a mistake loses a write, and the gain is one refusal less.

**Tests.** `UnseenClose.ALongDelLetsGoOfTheKeysThatItHasWritten`, and the script. The script `long-del-holds-its-last-keys` shows what remains, and is expected to fail.

**Later.** Under [the rule for closed connections](../closed-connections.md) a long command enters each key only as it comes to it, and `long-del-holds-its-last-keys` passes.
