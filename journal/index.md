# The index: from levels to a rehash

## The problem

Release 0.1.0 grew the index by adding levels, so that no slot ever moved. A get read two buckets of every level: 280 bytes among
300,000 keys and 2,376 among 30 million. The index never shrank, and 8 million keys of 50 bytes with 20-byte values took 184 bytes
each, of which 54 were index and 40 were the record's header and its parity. The goals were a lookup that does not grow, memory that
comes back after deletes, and 165 bytes.

## Options

| option | a cold lookup | index bytes a key, in two copies | shrinks | what it breaks |
|---|---|---|---|---|
| Levels, as in 0.1.0 | 256 bytes a level | 41 to 83 | no | |
| Split: double the table, and keep each key in the child of its slot | 256 | 53 to 107 | no | nothing |
| Split one of the two halves at a time | 256 | 53 to 80 | no | nothing |
| **Rehash to any size, with an overflow area** | 256, and 384 for an absent key | 39 to 44 at rest | yes | whatever names a slot |

The second and third rows are arithmetic, from a highest load of 60%. Splitting is much the simplest, because a key keeps the name of its slot.
It was dropped for two reasons. It cannot be undone: two children both hold a key in the same place in a few percent of the slots, even of a
nearly empty table. And its memory depends on where the count falls between two powers of two, so it cannot meet 165 bytes.

## How full two choices can be

Four million slots in buckets of eight were filled with random keys. Then, three times over, a random key was deleted and a new one inserted.
The cells count the inserts that found no room.

| overflow area | load | while filling | under churn | keys in the overflow area |
|---|---|---|---|---|
| none | 60% | 0 | 29 | |
| none | 70% | 0 | 14,676 | |
| none | 75% | 42 | 92,874 | |
| 1/64 | 75% | 0 | 2,321 | 0.002%, then 1.1% |
| **1/32** | 75% | 0 | 416 | 0.005%, then 1.5% |
| 1/32 | 84% | 0 | 463,101 | 0.27%, then 3.4% |
| 1/16 | 75% | 0 | 254 | 0.02%, then 2.4% |

**Wrong guess:** that one load would do. Filling reaches 86% with no refusal, but churn undoes the balance that two choices build up. So an index runs
at 75% to 83%, and the keeper samples its overflow area. If that fills although the count has not risen, the shard is marked as churning and kept at 60% to 72%.

## What names a slot, once slots move

Records, version tokens, hints, writes in doubt and scan cursors all held a slot's number.

| way to keep a token valid | why not |
|---|---|
| The token holds the slot and epoch in which the record was written | A token could no longer be made from a slot alone, so `if_changed` and conditional puts would need the record. |
| An insert takes a number above every version in its buckets | Two claims on one slot would no longer be ordered, and each new record would need 6 more bytes for the version that it replaces. |
| Five bits of the version name the key's place | A key that has moved carries the wrong bits, and passes them to the slot's next key. |
| **Each slot starts at a random 46-bit version, which its key takes along** | Chosen. |

A token from another life of the key now matches by chance once in 2^46 uses, where it was impossible before. That is the price. It is less than the 2^-42 of the
random write id, which format 2 no longer needs: a slot grants a number once in an epoch, so the number and the epoch say whose record it is. With the write id,
the slot number and the key tag gone, the header is 24 bytes and not 32.

## The pause

The keeper builds the new index in its own memory, and then catches up in laps. The log lists the slots that clients have changed, and the keeper notes
those that it changes itself. Only the last lap needs the shard paused, and it reads only the chunks that were still open. The log is not copied or translated.
Its older frames name slots that no longer exist, so a replay skips them, and folding finds their keys by their buckets.

## The model

An explicit-state model had two keys and two slots, writers, folding, cleaning and the rehash, each a verb at a time. It checked that the new index equals the old one at the
switch, that a later replay changes nothing, and that a write in doubt gets no wrong verdict. Three writers of one write each (174 million states) and one writer of four (155 million)
were searched to the end. Two writers of two were stopped after 213 million. Each of eight mutants gave a violation within 20 steps: not noting a fold, not noting the move of a live slot,
trusting an open chunk, not cutting writers, not reading the log in the pause, assuming that a slot keeps its key, replaying older frames, and calling a write dead
because its key has gone. It has no failover during a rehash, no lost slots and no scans. The simulator has those.

**What the model missed.** It stopped at the switch, and did not fold afterwards. A rehash drops claims, so the number of a record that was logged and never published is given out
again, while that record still lies in the log. Folding judged by number, took the dead record for the live one, and replaced an acknowledged value. A replay had always
erased such records, so the rule had never been needed. About one simulator seed in several hundred showed it, after the rehash had passed 550. Folding now also compares addresses.

## The order of the keys matters

**Wrong guess:** that the keeper could insert as clients do. The first run on 8 million keys settled at 60% and 175 bytes a key. The keeper meets keys in the order of their old
buckets, so all the keys of one bucket arrive together, and the last ones have in effect one choice. A simulation of 1.5 million keys showed it:

| how the new table is filled, to 75% | keys in the overflow area | after clients have filled it to 83% |
|---|---|---|
| in random order | 0.005% | 0.19% |
| in the old order | 0.28% | 0.79% |
| and a key displaces another when both its buckets are full | 0 | 0.54% |
| **and when both have at most one free slot** | 0 | 0.15% |

The last row moves one key in 34 a second time, and costs the keeper 8 more bytes for each slot.

## Results

These are single runs at 4+1 on six servers, with keys of 50 bytes and values of 20, on a machine that was heavily loaded by other work. The counts of bytes do not depend on that.

| | 0.1.0 | now |
|---|---|---|
| bytes that a cold get receives, with its record, among 300,000, 8 million and 30 million keys | 256 more for each level | 356 for each |
| the client's CPU for such a get, in µs | | 1.61, 1.54 and 1.71 |
| memory for 30 million keys, at rest | | 163.4 bytes a key |
| the main job under load, at 8+1 on ten servers | 1.48 times the live bytes | 1.46 |
| memory for 8 million keys, at rest | 184 bytes a key | 164.2, and 186 for the first few seconds |
| the pause of a rehash, in 55 of them | | 13 to 127 ms |
| longest wait of 40,000 operations a second, while 2 million keys are loaded | | 133 ms, and none failed |
| slots after those 2 million are deleted | unchanged | back at the first size |
