# `transactions-stop-gets-with-no-keeper`

**Found by** an independent test of the client libraries.

**How it showed.** With every keeper down, a third of a reader's gets and scans failed beside trades that check a price's version.

**Cause.** Such a transaction takes effect at its check, so a get must wait for its end or fence it. Both take a write, and with no keeper writes stop. A transaction that tests a value which expires by 3 s after its deadline now holds gets in the same way.

**Fix.** The anchor's lock names a time after which the attempt begins no commit, in the unused expiry of its new value. That is 900 ms ahead, or more for a client whose writes are slow.
A commit claims the anchor's slot before it looks at the time. So a get that finds no claim once the time has passed knows that the attempt never commits, and gives the old value. It does so only while no write could end the attempt.

**What remains.** A get still waits for a keeper if the owner stopped between the claim and the publish of its commit, since a replay may apply that. So it does for an owner of 0.4.0, for the repeat of an attempt that was too slow, and for a value that expires under its intent.

Four other fixes were considered.

- Intents on the checked keys need no waiting, but all trades that check one price would then take turns.
- A get could repeat the checks itself, from a list in the unused value of the anchor's lock. It would still fail once a checked key had changed, or a tested value had expired.
- A get could change a word on the anchor's home, which the owner reads before its checks and again behind the claim of its commit. That needs no log, and fails only for an owner that stops in mid-commit. It has not been built.
- Locking only once the keepers seem gone is too late if the log fills first.

**Cost.** Such a transaction runs twice if it is held up for 900 ms. With no keeper, a get of its keys waits until then, and reads the anchor once more.

**Tests.** The script, and the story `GetsMeetACheckingTradeWithNoKeeper` with the mutants `commit_after_its_time` and `get_passes_a_claimed_commit`.
The bug is still open for an owner that stops in its commit. The story `GetsMeetAStoppedCommitWithNoKeeper` shows that, and is expected to fail.
