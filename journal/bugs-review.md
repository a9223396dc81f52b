# Bugs found by reading the code

A reading of `verbs`, `format`, `store`, `upkeep` and `client`, aimed at what the simulator leaves out: its clock stands
still within a turn, its sizes are tiny, it flips bits only in blocks and slots, and it never runs `client.cpp`.
Each test below failed before its fix.

| bug | effect | fix | test |
|---|---|---|---|
| A peer could redial between two verbs of one round. | The epoch READ succeeded on the new connection, and a write went on with buckets that were never read. | A refusal to dial lasts until the caller waits. | `Peer.*` |
| All clients of a thread shared one receive buffer. | An update function that used a second client overwrote the first one's replies: 1,449 false conflicts in 50 updates. | A buffer for each client. | `Clients.AnUpdateFunctionMayUseAnotherClient` |
| Only the Python package guarded against `fork`. | A child that used or closed an inherited client sent and read on its parent's connections. | The library refuses it. The pool's lock is also held across `fork`. | `Driving.AForkedChild*` |
| A timeout ran from the first submit since the last poll. | A request could fail before it was sent. | One clock reading for each submit. | `Clients.ATimeoutRunsFromItsOwnSubmit` |
| In a chunk whose owner was cut, a damaged frame looked like the end. | One flipped bit on the home lost the rest of the chunk, though the standby had it. | Such chunks are folded from every copy. | `TheLogOfAClientThatDiedIsDamaged` |
| A replay stopped at a damaged frame. | Acknowledged keys were absent after a failover. | Where the chunk's length is known, the next frame is found by its mark. | `TheHeirsLogIsDamagedInADeadRecord` |
| Epoch words were written once for each view. | One flipped bit stopped the shard for good. | They ride on the keeper's reading of the extent tables, each second. | `TheEpochWordsAreDamaged` |
| The default was at most 32 shards a group. | A group of more than 16 TiB could not address its memory. | The default covers it. | `Geometry.*` |

A planned move, or a failover at `m` = 2, also undid a write whose record was damaged in the heir's log, although another copy had it.
Such records are now mended before the replay (`TheHeirsLogIsDamagedBeforeAPlannedMove`).

Two fixes come from arithmetic or from reading alone:

- The reaper read one segment a second while any key had expired. With 200 GB servers that is 512 MiB a second for each of 32 shards.
  It now reads 16 MiB a second, unless a twentieth of a segment has expired. Not measured at that size.
- A frame could claim to be shorter than its header. It took a matching 64-bit mark, which the `record` fuzzer forges.

## Left as it is

- The gaps under "Damage that is not repaired" in `docs/formats.md`. Reporting a damaged record as lost in a replay was considered. A keeper that
  dies while it copies a log can leave the same picture with no damage at all, and a healthy key would then be lost.
- `accept-loss` skips slots that point into the log, so it does not clear a key whose record was damaged in every log.
- Folding waits while a new standby's index is copied, and while a new level is cleared. At 1.5 billion keys in a group that is about 40 GB from one home.
  Writes stall if the logs (4 GiB) fill first. More `homes` shorten it.
- A failover that finds no room for a new copy commits a view every 20 ms, and so relies on etcd's automatic compaction.
- The limit on bytes in flight counts what is submitted, not what gets return.

The calls to ISA-L (short and odd lengths, every code up to 24 columns) are tested in `tests/format`. The etcd client was read and not changed.
