# Writers claim a number before they log

**Problem.** Memory servers cannot order writes, so recovery has only the standby's log to tell it which of two racing
writes was acknowledged.

The obvious protocol logs version v+1 and then races for the slot. Ann and Bo both buy the last sword. Both log v+1, Bo's
CAS wins, and he is told so. The home dies before Ann can mark her record as lost. The replay finds two records numbered
v+1, and may keep hers. An exhaustive search of a small model finds this run, and so does the simulator with the
`seed_order` mutant.

| option | round trips for a key that the client has not seen | verdict |
|---|---|---|
| Log v+1, then race | 4: find, check the key, log, publish | Loses acknowledged writes. |
| **Claim, log, publish** | 4 (measured 4.0): the claim rides beside the key check | Chosen. The highest logged number is always safe to keep. |
| Number plain puts by the clock, and log beside the lookup | 2 | Not built. |
| Log and publish together, with readers checking the standby | 3 | Not built. It saves a round and no message. |

The clock scheme logs a record before its slot is known, so a replay would have to match records to slots by key. And it
publishes before it has read the old record, so a slot would need a hash long enough to stand for the key: 8 more bytes in
both copies of the index. With shared homes (see `few-homes.md`) it would save 2 messages of a tick's 11, which did not
seem worth a second protocol that nobody had model-checked. Its real gain would be the writes' latency.
`seven-messages.md` has a measured bound.

**Fairness.** The starting design keeps urgency bits in the slot. They cannot work for a client that polls 20 times a
second: to set them it must win a CAS on a word that a fast rival changes every 100 us. So a loser writes its age to a
word beside the epoch, which every writer reads anyway.

**Wrong guesses.** That waiting writers could look every few milliseconds. 256 of them kept the one-threaded home so busy
that the key took 170 increments a second, and the longest wait was 4.1 s. A writer that had just won priority also slept
out its back-off, with everyone standing back for it. With pauses that grow with age, and no pause after asking, it was
1,400 a second and 1.0 s.
