# `unknown-addition-outlives-an-erase`

**Found by** an independent test of the client libraries.

**How it showed.** An addition of 1,000 ended as unknown. Its client erased the counter, read 0 and added 1, and the counter was 1,001.

**Cause.** The client kept the addition for its next one to complete, and the erase did not look at it.

**Fix.** An erase makes its client's pending additions add nothing.

**Cost.** None.

**Tests.** The story `AClientErasesItsOwnUnknownAddition` with its mutant, and the script.
