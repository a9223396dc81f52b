# Time that no single machine can move

## The problem
Expiry and request ids went by the wall clock of whichever client or keeper met the key. A backup taken on a machine two hours
fast deleted 5,000 of 5,000 one-hour sessions, because a reader deletes what it finds expired. A client 16 minutes fast applied a
request id twice. Separately, that delete needed room in the log, so with no keeper, gets of expired keys failed.

## Options for the time
| option | verdict |
|---|---|
| Keepers publish a time word | One keeper's clock moves it, and it stops with the keepers. |
| Refuse to work when the own clock disagrees with a server's | Safe, but a wrong clock then stops a game server, and one wrong server stops everyone. |
| **The median of the connected servers' clocks and the own one** | Chosen. It costs 8 bytes in the handshake, and nothing for a request. |

Details that mattered:
- A reading is an interval, from the sending of the proof to the answer, and votes for the point in it that is nearest the own
  clock. The first version dated it by the proof alone. Behind a 20 ms link the time then jumped by that much at each new connection,
  and a fault test saw a 43 ms key vanish after 38. The interval is at most a second wide. Otherwise a client that polls once a minute
  could be a minute behind, and its 30-second locks would be born expired.
- A reading counts only while its connection lasts. A process restored from a snapshot has a monotonic clock that missed the gap.
  For the same reason a lifetime is added to the time when the write is planned, not when it is submitted.
- Monotonic clocks drift by seconds a day on exactly the machines whose wall clock is wrong. So a client that uses the time dials
  its servers again once a minute.

**Wrong guess.** I assumed that every answer follows a reply from a standby, and so a second reading. A scan judged expiry before
that reply. With one reading the own clock still ruled, and the fast backup still deleted 4,997 of 5,000 keys. The simulator missed
it, because its story did a write first. The script on real processes caught it.

## Options for making an expiry final
| option | verdict |
|---|---|
| Delete the key first (as before) | Needs free log, and costs four more round trips. |
| Report "absent" once the expiry is some seconds old | Rests on clocks agreeing to within those seconds. A paused writer can still renew the key. |
| A bit in the slot | Lost in a failover. |
| **A horizon word on each copy** | Chosen. One CAS covers every earlier expiry, so most expired gets cost one more READ of the slot. |

A writer reads the horizon behind its claim, and a reader reads the slot behind its raise, so one of them sees the other. Only a key
with a standing claim still needs the delete. Each reader raises all copies itself. That removes any rule about the order of
the raises, and lets one word on a server stand for all its shards.
