# A peer that was cut kept its server spinning

**Found by** a profile of `overload-collapse`. The fix of `cut-peer-is-not-told` had caused it.

**How it showed.** Under overload the home and its standby took more processor time than all the clients together, much of it in `shutdown`.

**Cause.** A server keeps a cut connection until the peer closes it, and called `shutdown` at each of its turns. Linux wakes a socket's watchers at every such call, so each turn brought the next. One paused client was enough
to keep a thread busy. Under overload the keepers cut slow clients by the hundred, and the spinning made them slower still.

**Fix.** It shuts the socket down once.

**Test.** `Host.RestsWhileAPeerThatWasCutStaysConnected`.
