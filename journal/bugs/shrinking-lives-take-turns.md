# `shrinking-lives-take-turns`

**Open.**

**Found by** an independent test of the client.

**How it showed.** A game that polls 30 times a second submitted 1,000 increments of one key, each with a life of hours that was a second shorter than the last. About 900 reached their deadline, in two runs of two.

**Cause.** From reading, the fix of [`own-batch-revives-an-expired-value`](own-batch-revives-an-expired-value.md) ends a plan behind any expiry that is earlier than the stored one, however distant. That fix stays, because it ended a wrong answer.

**The fix to try** lets a plan go on behind an expiry that lies beyond the time by which it must be published.

**Test.** The script, which is expected to fail.
