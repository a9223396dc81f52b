# `refused-mget-goes-on-fetching`

**Found by** an independent test of 0.5.0.

**How it showed.** An `MGET` that named values of 4 MB 40,000 times had no answer after 15 s, although its error was known after 17 values.

**Cause.** The window started every key whatever had become of the reply.

**Fix.** A read whose reply has failed skips to its last key, which ends that reply.

**Tests.** `AtOneInstant.AnMgetThatHasFailedFetchesNoMore`, and the script.
