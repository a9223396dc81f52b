# `pause-restarts-a-long-failover`

**Found by** tracing why `busy-keeper-yields-in-a-failover` took 17.3 s [on a starved machine](../scripts-on-a-starved-machine.md).

**How it showed.** The servers pause for 1.5 s, 5 s into a transfer of 7.7 s. Service resumed 14.7 s after the home's death, and after 21.8 s on 0.3.0. Nothing was lost.

| cause | fix | service after, s |
|---|---|---|
| An interrupted failover kept nothing of its transfer. | The worker keeps the new copies, the chunks that they have and the slots to replay (`Headway`). | 10.6 |
| It hung up on the silent servers, which lost what was in flight and TCP's windows. | It keeps its connections while most voters are silent, since no view could change anyway. | 9.4, 11.1, 20.7 |
| The verdicts on those servers come and end one by one, and the connections' own limit was 1.6 s. | In a failover a verdict waits half a silence for others, and the limit is 5 s meanwhile. | 9.7, 9.7, 9.1, 9.3 |
| Pulses go through the servers, so each keeper took the others for dead and tried to claim the shard. | A pulse does not age while no server answers. | |

I had thought that going on needs proof that both ends are unchanged. But the logs are sealed, and anybody else's work begins with a fence. So it is enough that the epoch is still that of the last try, that no copy has lapsed, and that the new copies' extents still show their salts.

**A wrong step.** Pulses that do not age still said that their keepers heard every server, so both keepers stood down as cut off. A keeper that hears no server now takes nobody's word for that.

**What still begins again.** Another keeper's failover, which must read the log for its replay anyway. One whose new standby is lost. And one after a lapse.

**Cost.** A second server that goes silent during a failover is given up 200 ms later.

**Tests.** The script, and the stories `ALongFailoverKeepsLosingItsConnections` and `AllServersPauseUnderTwoKeepers`.

**It came back under load,** with 21.4 s. The pause had put the transfer behind its schedule, so its keeper yielded for lag near the end, and two more began again. A transfer now also excuses lag once its rest would take half the time so far. `Schedule.ExcusesALateTransferOnlyForItsLastThird` replaces a test that allowed no such excuse.
A review agreed that the old test was wrong, but found that nothing bounded the excuse. It now lasts for a second after the last progress, and until twice the time allowed, which two more tests check. The script's transfer and pause alone take 9.2 s, so on a starved machine it can still pass 10 s.
