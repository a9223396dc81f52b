# `ok-to-stop-on-old-etcd` and `ok-to-stop-without-etcd-in-file`

**Found by** an independent test of the commands. `ok-to-stop` said yes, and no failover followed the stop: once because etcd had been put back to an old copy,
and once because etcd was down and the configuration file listed none.

**Cause.** What the command could not see counted as safe. It went by etcd's mark of doubt, which a keeper set only when it next had to commit a view.
With no etcd in the file it skipped the question.

**Fix.** `inspect_control` reads etcd after the servers, and calls it behind if it lacks the spec's serial or a view's revision that the servers have shown.
A view reaches the servers only after etcd has it, so that is never a false alarm. Status shows the same. `ok-to-stop` refuses a file without etcd.

**Cost.** One more read of etcd, of all the views. A script that ran `ok-to-stop` with a game server's file must add the `etcd` line.

**Tests.** The story `EtcdGoesBackUnderAKeeperWithNothingToCommit`, `Membership.OkToStopSaysNoUntilALossIsRepaired`, and the two scripts.
