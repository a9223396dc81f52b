# One rule for the writes of closed connections

## The problem

A client gives up, closes, and writes again over another connection. Its old write must not land after the new one. Redis gets that nearly for free from its one thread.

The gateway tried to work out when each client had given up. It dated writes by the kernel's ages, held the keys of slow ones, and made every write wait until each close had been seen by its own thread. Independent tests found three kinds of fault in that:

- Only a pipeline's next command held its keys, so the rest undid later writes.
- One busy thread, or one abandoned flush, stopped every write of the gateway.
- Two dates within one tick of the kernel could swap.

## The rule

**A write enters its keys in one table, waits for its round, and then looks at its own socket.** If that has closed, it goes on only if no other connection has entered its keys since it was last seen open.

Let the close of an old write's connection arrive before a new write of the same key does.

1. If the old one is in an earlier round, the new one waits until it has ended or been settled.
2. Otherwise the old one looks after the new one has entered, and so after the close. The new one's entry is later than the last moment at which the connection was seen open, and the old one is refused.

The table counts entries, and no time decides the order. One timer is left from before: a write of several keys that has waited 250 ms for some of them lets others pass on the rest, and is refused if one has.

| question | choice | what else was considered |
|---|---|---|
| How does a busy key still batch? | Rounds. All that waited for the last round go side by side, since each one's look proves that none of the others followed its close. | Sending each write to the thread of the one before it needs an order between threads inside the courier, and scripts cannot travel. |
| And a client that never closes? | A line's rounds have one write each until its writes have waited eight rounds in all, so up to four sendings that pile up keep their order. | With merged rounds from the start, two waiting writes of such a client could swap in any stall. Eight lone rounds, however many waited, [failed a burst](bugs/burst-on-one-key-is-refused-over-a-slow-link.md). |
| A pipeline on a busy key? | Up to 256 writes that had arrived when the first of them entered share its entry. | Each round would have one write of each connection. |
| Who has written since? | The table keeps the hashes of its latest entries, 262,144 by default. A closed connection copies those of others into an exact set. | An array of last writers by hash fills within a second on a busy gateway, and would refuse every job that ends its sending. |
| When was it last seen open? | At its last look, at a turn of its loop that brought it no event, or when it was accepted. | With looks alone, the second of two `nc -N` jobs on one key would be refused. |
| A long `DEL`, or a flush? | Each key enters as it goes to the library. A flush also notes its prefix, for the sake of closed connections. | Holding all their keys is what stopped other writers. |
| The guard's unproven resend? | It marks the entries that may be resent, and reads wait for those. | It used to stop all commands until every thread had answered. |

Only the chosen designs were built, so the last column is argued and not measured.

## What it costs

Thousands of commands a second from `redis-benchmark`, in three alternating runs against 0.5.0. Four threads of the gateway, the load and the servers shared three cores of a saturated machine, so the figures are rough.

| load | before | after |
|---|---|---|
| `INCR` of one key, 50 connections | 19.6, 19.4, 20.7 | 20.3, 18.9, 20.5 |
| the same in pipelines of 64 | 320, 275, 206 | 343, 293, 287 |
| `INCR` of one key, 4 connections | 12.0, 9.9, 10.6 | 7.0, 5.0, 5.3 |
| `SET` of one key | 20.9, 25.6, 26.2 | 24.2, 21.1, 23.5 |
| a script on one key | 19.6, 15.4, 15.4 | 13.4, 13.0, 13.2 |
| `MSET` of one busy key and another | 0.6, 0.6, 0.6 | 0.6, 0.5, 0.8 |
| `SET` of 100,000 keys | 22.3, 20.8, 20.1 | 24.4, 17.4, 23.6 |
| the same in pipelines of 64 | 62, 103, 112 | 76, 101, 96 |

A few writers of one key lose half their rate, because their rounds are small and each wakes another thread. The script's p99 fell from about 30 ms to 12. Every write takes one lock of the whole gateway twice, which has not been timed with many cores.

A job that ends its sending cannot be told from a client that has left. So it is refused from the first key that others have written since, which may include the 20 ms before its close if it was idle.
A key that another's write only reads counts too. A `SUNIONSTORE` may be the client's own later write, and would miss an old `SADD` that landed after it.
It is also refused if others enter more keys than the table keeps while one of its commands waits, or two million different ones in all.

## What remains

**A close behind a backlog** (`close-hides-behind-a-backlog`). The look sees only what the gateway can read. Take two clients that have sent the same bytes up to the limit of its memory. One has closed behind them, and the other is still sending. The gateway cannot tell them apart, so it treats both alike when another connection writes one of their keys.
It can run both, as Redis does. It can refuse both, which fails a healthy bulk load whenever it shares a key. It cannot wait, since only running the backlog makes room to read on. More memory moves the limit and does not end it.

**A read passes** (`read-passes-an-abandoned-write`). Reads wait for the entered writes of a connection whose close has been seen. To cover the rest, a read would have to enter as a write does.
It would then wait for open connections' writes, since another thread cannot see into their TLS, and gets would stop while no keeper runs. It would also get every job refused that ends its sending while anybody reads its key.
A reader could ask the kernel about the sockets of its key's entries. That would pass the script, but leave out TLS and every write that is still unread, so a read would be no more of a proof than it is now. It was not built.

**A connection that is not accepted yet** counts as open until it is. A write on an older connection can so pass one whose client has connected, written and closed while the gateway stood still. That was so before.

**A client that never closes** has no promise. Its later write now waits for the earlier one from the start, but may share its round on a busy key, and does not wait for the keys that a long `DEL` has yet to reach.

## Where it meets the rest

| it meets | where that is enforced, and the test |
|---|---|
| A failover; an intent; expiry; a delete; folding; pages | The requests are the same, and only start later. `unseen-close-undoes-a-later-write`. |
| Its client's death or pause | An entry lasts no longer than its request, and one that waits for its client leaves its place. `crashed-client-locks-a-key-for-good`. |
| An unknown outcome | `Backend::Settling` holds the key before the entry leaves. `Writers.AndReadersWaitUntilAnUnknownWriteIsSettled`, `EveryCommand.*`. |
| `ONCE` | A refused write has not reached the library, and leaves its id unused. |
| The client's other requests | A refusal ends the pipeline, so that has no gap. `HalfClosed.*`. |
| The archive, a restore, older programs, the bindings | Nothing is stored or sent, so they do not apply. |
| Overload | A wait for a round counts towards the timeout in `Channel::submit`. |
| No keeper | Reads pass open connections' writes. `timed-out-write-stops-gets-with-no-keeper`. |
| A user with limited rights | Hashes have a secret, and a flush has its prefix. `Writers.MeetAFlushOnlyWithinItsPrefix`. |
| A limit inside a `MULTI` or a run | All its keys enter as one write, which is admitted or refused whole. |
| A half close, and TLS | `EveryInterleaving.*` takes three connections through every order of entering, looking, closing and landing. `TlsClose.*` forces the orders on a real socket. |
| Ten times the usual size | A closed connection's set is charged to `--buffer-memory`. `Writers.ThatHaveClosedAreRefusedIfOthersKeysPassTheMemory`. |
