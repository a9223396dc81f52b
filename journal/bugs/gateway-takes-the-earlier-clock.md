# `gateway-takes-the-earlier-clock`

**Found by** an independent test of the fix of `one-wrong-machine-counts-twice`, which had caused it.

**How it showed.** With one of three servers down and another's clock behind, a rival took locks that a gateway beside the third had just set.

**Cause.** The gateway adds lifetimes to `tessera_time_ms`, which in a tie between two servers gave the earlier of their clocks.

**Fix.** A tie goes to the side that last had a majority. Where there was none, `tessera_time_ms` gives the later clock, so that no lifetime is short.

**Cost.** A gateway that starts during such a tie, with the wrong clock ahead, takes absolute expiries up to that clock for past.

**Tests.** `WrongMachine.WinsNoTieAfterItHasBeenOutvoted`, and the script.
