# Reading around a slow server, and chunks after a cut

**Problem.** A client that could not reach one holder of blocks finished under 1% of its requests: each READ waited a second for its connection to time out, and the next dialed again.
Keepers reached that server well, so no view changed.

| option | result |
|---|---|
| Hedge each READ after a delay | Not built. It needs a timer and a second buffer for every get, on the path that must be cheapest. |
| Avoid a server once its connection has timed out | Not built. The first wait is a full second, and a slow link never times out. |
| **Close the connection of a server that lags, and probe it in the background** | Chosen. Requests already know how to decode after a failed READ, so their code is unchanged. The longest wait in that case is 0.2 s, and nothing fails. |

Decoding reads `k` times the bytes, so a rule that fired under overload would add to it. A server counts as lagging only at 100 ms and four times the delay of any other, at most `m` of
a group are avoided, and a home or standby never is.

**Chunks after a cut.** A move of one shard cuts its writers, on servers that other shards share. Their chunks in those shards stayed open until each keeper lost patience, after 3 s, and filled logs
that had not moved. Keepers could have shared the ids that they cut, through a list on each server. The client already knows its own, so it now cuts its old connection from the new one and closes the chunks itself.
That covers connections that break for any other reason too. With 48 writers through a rise in `homes`, the longest write fell from 521 to 135 ms (single runs on a busy machine).
