# `flush-outlasts-its-requests`

**Found by** an independent test of the client libraries.

**How it showed.** In a network cut, `flush()` was still blocked 35 s after the last request had ended.

**Cause.** A flush waits for tidying up, and the owner of an unknown commit tries to learn its fate for ever.

**Fix.** A transaction counts as untidy for only 3 s after its answer, since any client clears it up by then. Its owner goes on trying, which keeps the order of its later writes.

**Cost.** None.

**Tests.** The story `AClientIsCutOffInACommit` with its mutant, and the script.
