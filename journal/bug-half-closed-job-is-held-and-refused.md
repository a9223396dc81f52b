# half-closed-job-is-held-and-refused

**It is open.** It was found too late to try a fix.

**Found by.** An independent test of the fixes. Release 0.1.0 does not have it.

**How it shows.** Of 40 equal jobs that ran back to back, each streaming 3 MB and then closing its sending side, about half got `UNAVAILABLE` for all their writes. No answer is wrong.

**Cause.** It was not traced. Probably a job's first write is held while the last job's connection [awaits a reset](bug-half-close-refuses-the-next-job.md), and its own close then counts as a timeout.

**Why the change stays.** Without that wait every later job got `UNKNOWN`, and without the guard before it a resend applied twice. Both are worse.

**Test.** `tests/repros/half-closed-job-is-held-and-refused.py`, which is expected to fail.
