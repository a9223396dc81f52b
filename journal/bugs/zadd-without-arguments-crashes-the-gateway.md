# A `ZADD` with no arguments crashed the gateway

**Found by** an independent test. It needed no login.

**Cause.** The guard against resends was shown commands that had been refused for their number of words, and asked `ZADD` for its options. That followed an offset which an earlier command had left behind the words.

**Fix.** The guard sees only commands with a valid number of words, on connections that have logged in. `Args` checks its bounds in every build, and the gateway is built with `_GLIBCXX_ASSERTIONS`, so another such mistake cannot read stray memory.

**Tests.** `WithUsers.NoCommandIsAskedAboutWordsThatItLacks`, and the script.
