# half-closed-job-is-held-and-refused

**Found by.** An independent test of the fixes. Release 0.1.0 does not have it.

**How it showed.** Of 40 equal jobs that ran back to back, each streaming 3 MB and then closing its sending side, half got `UNAVAILABLE` for all their
writes.

**Cause.** A job's first write is held until the last job's final replies have been acknowledged and have drawn no reset. That job had read them and
closed, and Linux then drops its delayed acknowledgement. So the proof came only after a retransmission, at about 325 ms. By then the held job had
closed its own side without a reply, which is what a timeout looks like.

**Fix.** 75 ms after such a connection's last reply, the gateway closes its own side. That draws an acknowledgement or a reset at once, so the next
job is held for less than the 100 ms after which it could have timed out.

**What failed.** Not counting the hold as a wait would let a client that timed out in it run beside its own resend.

**Cost.** A proxy now has 75 ms, and not 100 ms, to reject a connection's very last reply. On a machine that holds the gateway up for the other 25 ms,
a job that lasts just over 100 ms can still be refused, as the manual says of a stall.

**Test.** `tests/repros/half-closed-job-is-held-and-refused.py`. A test inside CI would race those 25 ms.
