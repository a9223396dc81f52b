# Choosing `homes` by the homes' load

**Problem.** [Counting writers](homes-by-writers.md) spreads the homes of every group in a large fleet, however idle they are, and each home costs every client three messages a batch.

**Design.** A server's welcome tells its CPU time and bytes. The keeper doubles `homes` after 30 s in which a home's threads were over half busy, or its link both carried traffic and lagged by the prober's judgement. It goes on doubling while that value would lose room. `--home-load-percent` replaces `--writers-per-home`.

**What is left.** The rule for links has no test, and nothing has run on real processes. `Size.PlansOnlyWhatCreateAccepts...` expects homes by writers, and `docs/sizing.md`, `docs/configuration.md` and the changelog are not updated. A long bulk load would spread the homes for good.

It was built in the commit "Choose the number of homes by their load", and reverted in the next, so the product still counts writers.
