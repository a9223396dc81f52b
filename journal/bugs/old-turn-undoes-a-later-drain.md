# `old-turn-undoes-a-later-drain`

**Found by** an independent test of the planned stops.

**How it showed.** A server that an operator had drained got data again when another one restarted.

**Cause.** The note of an earlier stop at that address still claimed the drain.

**Fix.** `tessera drain` takes the drain over from the note.

**Tests.** The script and `Membership.TheEndOfATurnLeavesAnOperatorsDrain`.
