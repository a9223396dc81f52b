# Resent Redis commands: let the caller say

**Problem.** A resent `INCR` and a new one are the same bytes. The guard of `gateway-resent-pipelines.md` guesses from the state of sockets, and each wrong guess had earned it
another rule. Six scripts stayed open. Three applied a write twice, because the gateway cannot see that a client lacks a reply which a proxy, another machine's kernel or
asyncio has taken. Three refused innocent clients: one killed game failed 32 writes of another. A rule that closes one of the first kind widens the second.

**Why waiting and refusing cannot close it.** Take two runs. In one, a client reads its reply and sends a second, equal `INCR` on a new connection. In the other, something
between the two drops that reply, and the client resends. The gateway receives the same packets at the same times, for ever, so waiting tells it nothing. It must apply the write in the
first run and not in the second. Refusing in both means refusing every bare `INCR`, which no Redis client survives.

| option | result |
|---|---|
| More rules | None can be right, by the argument above. |
| Delete the guard | It would save about 1,600 lines, but ioredis and redis-py resend by default, and their common timeouts would double purchases again. |
| Require an id on every write that accumulates | No stock library sends one. |
| Keep the guard as it is, and add `ONCE` and `CLIENT NO-RESEND` (chosen) | Callers who care get a promise, and the others lose nothing. |

The guard was spread over the connection, the session, the transaction and the socket. It is now `src/gateway/guard`, behind `guard.h`, with the same rules, and `connection.cpp` is a third shorter. The exemption is
one line: a `ONCE`, or a command of a connection that never resends, has no fingerprint, so it is not remembered, held or matched. One more place was needed, which I had
first overlooked. The guard also sheds all that is waiting when a client closes its side late, so that now passes over them too. It also passes over `WATCH`, `MULTI`, queued commands and those without a key,
since the first version shed the body of a transaction before it had seen `ONCE id EXEC`.

## What ONCE does at the edges

**A write that changes nothing declines its id.** At first it left no trace, as in the library. A review showed that to be a wrong answer: the resend of a purchase was told "too poor", gold came in, and
the first sending, which had been held up, then took it. A lock went the same way to a client that had been told nil. The library's callers rarely meet this, because their first attempt has ended before they repeat it.

| option | verdict |
|---|---|
| Spend the id | `REPEATED` would then say "done" of a purchase that had failed. |
| Store the first reply | It can be 64 MiB. |
| Have the caller spend the id with an empty write | Libraries resend without telling their callers. |
| Remember the id in a second form, which bars changes (chosen) | It needs no new format: the entry is the id with half its hash inverted, in a record that keeps its version, so no `WATCH` ends. |

A later sending runs, and gets its own reply if that changes nothing too, or else `DECLINED`. The price is a write where there was a read, and a new id for each new try. Two loops that every client has must
keep their id: `WATCH` until `EXEC` succeeds, and `EVAL` after `NOSCRIPT`. So neither declines. An aborted `EXEC` need not, because the watch of a held-up copy is at least as old.

**A frozen gateway** would start a `ONCE` however long it had lain in its socket, and so after the key had forgotten the resend's id. It now asks the kernel for the age of the connection's latest bytes, and refuses past a minute.
That misses a command behind which its client has gone on sending, and one that the network or a proxy holds for ten minutes. No id has a date, so those are repeats that begin too late.

**The first reply is not kept.** It can be 64 MiB, and an id takes 16 bytes. When the library's own retry finds its id spent, the gateway has the reply of a run that may or may not be the one that was stored,
since another gateway may have raced it. So it answers `REPEATED` there too.

**Several keys** are refused. Ids belong to keys, so `ONCE id MSET` could run key by key, and a repeat would finish what the first left undone. But then a repeat changes something, no one reply is true, and
a key that is named twice would take its second value for a repeat. That needs a write that is atomic over several keys.

**Reads** run afresh, so that a wrapper may put an id on every command on a key. **A refused `ONCE`** counts as a refusal of the command inside it, so `ONCE x MULTI` leaves a spoiled transaction and not
a row of commands that run one by one.

**A full key** answers `UNAVAILABLE` to a new id, and still knows the old ones. Dropping the oldest would break the promise silently.

## What the guard still does

The manual used to list these rules. They are here because they are heuristics, and no caller should build on them.

- It takes a client to have timed out if that leaves after waiting 100 ms for a reply, while the network is losing one, or, on the gateway's machine, with replies that have lain unread for 100 ms.
- Each remembered write is refused once. Past the first 32, answered writes are recognised only if the same bytes follow them again. More than 32 equal unread ones are recognised only on a connection that is under 5 s old.
- A resend that fails for another reason gets `UNKNOWN`, because its first sending may have been applied.
- A client that has left replies unread for 100 ms, and goes on sending, gets their last byte only once it reads again, or after another 100 ms.
- A write waits if it looks like the start of a resend of a pipeline whose client has not been seen lately, if it may be the 33rd of an abandoned pipeline, or if 16 KiB have lain unread on its own connection for 100 ms.
- It follows 32,768 unread writes on a connection, and 262,144 in all within 5 s.
