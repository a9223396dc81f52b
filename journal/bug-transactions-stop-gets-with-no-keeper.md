# `transactions-stop-gets-with-no-keeper`

**Found by** an independent test of the client libraries.

**How it showed.** With every keeper down, a third of a reader's gets and scans failed beside trades that check a price's version.

**Cause.** Such a transaction takes effect at its check, so a get must wait for its end or fence it. Both take a write, and with no keeper writes stop. A transaction that tests a value which expires by 3 s after its deadline now holds gets in the same way.

**Fix.** None yet. Four were considered.

- Intents on the checked keys need no waiting, but all trades that check one price would then take turns.
- A get could repeat the checks itself, from a list in the unused value of the anchor's lock. It would still fail once a checked key had changed, or a tested value had expired.
- A get could change a word on the anchor's home, which the owner reads before its checks and again behind the claim of its commit. That needs no log, and fails only for an owner that stops in mid-commit. It has not been built.
- Locking only once the keepers seem gone is too late if the log fills first.

**Cost.** None.

**Tests.** The script, as an expected failure.
