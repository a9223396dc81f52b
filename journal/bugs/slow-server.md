# `slow-server` and `one-client-cut-from-a-block-holder`

**Found by** public reports of other systems' bugs.

**How it showed.** One slow holder of blocks, or one that a single client could not reach, made requests wait up to 6 s although parity could have served them.

**Cause.** A client decoded around a server only once a view had dropped it, or after each READ had timed out.

**Fix.** A client closes its connection to a server that lags, decodes from parity, and probes it in the background. [Reading around a slow server](../reading-around-slow-servers.md) has the options.

**Cost.** Gets of that server's blocks read `k` times the bytes meanwhile.

**Tests.** Both scripts.
