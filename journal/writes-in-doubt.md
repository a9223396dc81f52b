# Settling writes that a failover leaves in doubt

**Problem.** A rolling restart must fail no operation. In `Membership.ARollingRestartFailsNoOperation`, 6 of 10 runs had a
plain put end as unknown. Logging each such put showed that none had sent its publish. It had logged a record, a replay
had followed, and the slot was by then two or more versions on.

| option | result |
|---|---|
| Write the put again | Wrong: if the replay applied it, readers could see it, then another value, then it again. |
| Read the slot before using a held number | Not built. It gives up the write in two round trips. |
| Reason from numbers, and put 3 bits of the epoch in each record | 4 of 10 runs failed, 3 with an unknown. |
| Also record in the view where each epoch's writers were cut | 2 of 16 failed. |
| Also read the sockets before sending a tick's writes | 0 of 16 failed. |

The runs shared a 32-core machine with a load average of 40 to 200. The last three are in, as these rules:

- Only the writer of a version holds the next number. If the slot's record replaced that number, the write was applied.
- If the slot's record replaced a lower number than the write's, the write's was never published.
- A record of the epoch in which the write logged predates the replay, so the write did not win the replay.
- A plain put of a later epoch overwrites a plain put whose append was answered by a copy that later cut its writers. No
  later epoch was active before that cut, so the two were concurrent.

**Wrong guesses.** That the slot's record was nearly always older than the failover: often it was newer, because a
failover is followed within milliseconds by planned moves, and a client can miss several epochs. And that the doubt arose
only in the instant of the kill: a client that slept between ticks wrote into sockets that had been closed meanwhile.

**What remains.** A put on a held number whose append gets neither an answer nor a notice of a cut, and whose key is then overwritten in a later epoch
and left alone for 500 ms, is still unknown. So are other writes that later ones hide, unless they have a request id.

**Late appends.** `Membership.ANewGroupTakesShardsAndTheOldOneCanGo`, which has only planned moves, still saw one unknown put
in 22 runs. That run's cause was not caught. One way to get there is a client that is held up past the cut, 3 ms after the
fence: its append is refused, but to the client that looked like an append whose answer was lost. A longer grace would only
make it rarer. A server now sends a last byte on a connection that it cuts between verbs, so the client knows that nothing
unanswered was applied, and writes again. A planned move also cuts the copies that it drops, so each copy either answered
before its cut or refused. The stories `APutIsLateForAFailover` and `APutIsLateForAPlannedMove` cover both.
