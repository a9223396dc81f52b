# `accept-loss` gave up a copy that had answered

**Found by** `accept-loss-takes-a-standby-that-answers-late`, which CI does not run. It failed in 3 of 8 runs, and on 0.4.0 too.

**How it showed.** The keepers were cut off from a shard's last copy, whose server answered the operator a second late. The command listed the shard as lost, and gave it up.

**Wrong guess.** The wait of 4 s seemed not to apply. But a hitch of 3.6 s passed, and a trace of the system calls showed the server's answers arriving in time.

**Cause.** Status read each server over the connection that the client's routing uses to ask for views. The late answer made the routing ask that server once more, and it hangs up when it has the views. That broke the reading, so the server counted as silent.

**Fix.** Status reads over connections of its own. It opens no more than before, since the routing had closed its own by then.

**Test.** The story `TheLastCopyAnswersTheOperatorLate`, with the mutant `status_shares_a_link`.
