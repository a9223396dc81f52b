# never-expiring-put-deletes

**Found by.** An independent test of the client.

**How it showed.** Five of six writes that asked for no expiry deleted the key, and answered "applied".

**Cause.** An expiry at time 0 was taken for 1970, although 0 means "never" in every answer. And `seconds::max()` wrapped round to a negative number
of milliseconds.

**Fix.** Time 0 is never, and a mark refuses it. Every length of time in the C++ header is converted by `Saturated`, so a life that is too long is
refused, and a timeout becomes the longest.

**Cost.** A program that deleted keys by an expiry at time 0 must change, as the changelog says.

**Test.** `Operations.NoExpiryAndTheLongestOneDeleteNothing`. `tests/repros/never-expiring-put-deletes.py` fails on `7f6d071` and passes now.
