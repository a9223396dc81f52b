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
first overlooked. The guard also sheds all that is waiting when a client closes its side late, so that now passes over them too.

## What ONCE does at the edges

**A first run that changes nothing** spends no id, as in the library. Spending it would make `REPEATED` ambiguous: a purchase that failed for lack of gold, and whose reply was lost,
would be answered as done. It would also break two loops that every client has, `WATCH` until `EXEC` succeeds and `EVAL` after `NOSCRIPT`, because both would send the same order again and
lose it. The price is that a copy which is held up on its way can apply after its resend was told nil. It still applies once at most.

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
