# `pause-restarts-a-long-failover`

It is open, and 0.3.0 has it too.

**Found by** tracing why `busy-keeper-yields-in-a-failover` took 17.3 s [on a starved machine](scripts-on-a-starved-machine.md).

**How it shows.** The servers pause for 1.5 s, 5 s into a transfer of 7.7 s. Service resumed 14.7 s after the home's death, and after 21.8 s on 0.3.0. Eight pauses of 0.3 s did no harm. Nothing is lost.

**Cause.** An interrupted failover keeps nothing of its transfer, and the next try copies the whole log again. The pause can also put the keeper behind, so that it [yields](bug-slow-keeper-keeps-its-failover.md) and its successor begins again.

**Why it is open.** No fix was tried. To go on from a part of a transfer, a new try would have to prove that both ends are unchanged, which is no small change.

**Test.** The script, which is expected to fail.
