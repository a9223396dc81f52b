# A new client's sync was refused after accepted losses

**Found by** the simulator's seed 7700007764.

**Cause.** A server of another group gave the client a view from before a loss. All that view's voters had restarted, and the client asked nobody else. It opened with that view, and later took the old loss for a new one.

**Fix.** It asks every server then.

**Test.** The story `AClientOpensWithAViewWhoseVotersHaveRestarted` with its mutant. It was not tried on real processes.
