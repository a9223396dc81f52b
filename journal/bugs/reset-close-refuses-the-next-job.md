# reset-close-refuses-the-next-job

This also covers `killed-game-fails-a-shared-counter`.

**Found by.** An independent test of the fixes. The fixes of `long-pipeline-resent-in-a-stall` and `ioredis-resend-applies-twice` caused them, and no release had them.

**How it showed.** A client read all replies of a long pipeline and closed with a reset, as Jedis does. The next client's equal writes all got `UNKNOWN`. So did hundreds of `INCR`s of a shared counter
after a busy client had been killed.

**Cause.** The gateway suspected that a client had missed the last reply of any pipeline that was over 100 ms old, and the replies of the last 200 ms of any pipeline that broke off.

**Fix.** A client may have missed only a reply that it had waited 100 ms for, and those that follow it within 100 ms. All others count as received when they are sent.

**Cost.** A client that closes with a reset within 100 ms of so late a reply still has its writes remembered, because a close with the reply unread looks the same. That is [still open](hitch-before-a-reset-refuses-the-next-job.md).

**Test.** `Presence.AClientWhoseRepliesKeptComingHasMissedNone`, and the two scripts of these names in `tests/repros`.
