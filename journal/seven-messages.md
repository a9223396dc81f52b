# Seven messages a tick

**Problem.** A tick of the main job takes nine messages in four rounds, and messages are most of its cost
(`main-job-cpu.md`). How few could it take, and would that reach twice Valkey?

| round | messages | for |
|---|---|---|
| 1 | the home | slots and buckets |
| 2 | the home and five more | records; a write's claim and its check of the key |
| 3 | the standby | the log |
| 4 | the home | the publish |

Six servers hold data, and a tick's cold keys lie on all six. The lookup comes first and the publish last. So the floor is
seven: the home; then the standby, as one of the six, and four more; then the home, as the sixth. That needs two things.

| need | why | what would give it | price |
|---|---|---|---|
| A number without a claim round | The log moves to round 2. | A lock word for each key, swapped from zero in round 1, that grants the next number. | A stale lock must be broken safely. Writes on held numbers lose their two rounds. |
| The key's identity in round 1 | A record that is logged in another key's slot would replace that key in a replay. | 64 more bits of hash beside each slot. | 15 to 21 bytes a key. Small values have 5 to spare under the memory target. |
| The same | | A replay that reads each replaced record's key. | The pause depends on stripes, some of them degraded. |

The second need also rules out eight messages. A standby that held data would be asked for about two keys in round 2 of
nearly every tick, and then for the log in round 3.

**Measured.** The patch is in commit 2d4f089, as `journal/seven-messages.patch`, and applies to 310909f.
It sends the seven-message pattern and leaves out both safeguards, so
it is an upper bound and was never on main. Its first form lost 35 and 68 keys in two runs, to equal fingerprints, which shows
that the check of the key is needed. Both builds and Valkey ran at the same time on ten cores of a busy machine.

| | messages a tick | operations per CPU-second | over Valkey | median get |
|---|---|---|---|---|
| 310909f | 10.2 | 292,000 and 301,000 | 1.36 and 1.33 | 414 and 418 us |
| The patch | 8.3 | 323,000 and 331,000 | 1.50 and 1.47 | 479 and 463 us |

Both counts include about one message for chunks that were taken too late, which has since gone.

**Choice.** Not built then, though [it was later](deeds.md). At most 10% does not reach the goal. It would cost the memory target for small values, slow most gets by a
round, and put a second way to get a number into the part of the protocol that purchases rest on.

**Wrong guess.** That a fifth fewer messages and one round fewer would be worth 15% or more. The bytes and the verbs stay, and the
home's two messages only grow.
