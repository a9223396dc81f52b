# Clients that send a pipeline again

**Problem.** Redis clients repeat work by themselves, and against Redis that seldom shows. Two reproductions on real processes
showed it here. In one, the gateway read only 256 KiB ahead of the commands that it ran. A client that was sending 300,000
`INCRBY`s stalled in `send`, timed out after 5 s, and sent everything again, so one `INCRBY 100` gave 500. In the other, the first
reply of a pipeline was `TRYAGAIN` and later commands were applied. go-redis sends the whole pipeline again in that case, which gave 300.

**Reading ahead.**

| option | result |
|---|---|
| Read without limit, as Redis does up to 1 GB a client | Breaks `--buffer-memory`. |
| Refuse everything past a limit | `redis-cli --pipe` of a large file would fail, though it reads its replies and needs only back pressure. |
| Tell clients that read from clients that do not | The kernel buffers megabytes of replies, so the difference shows too late. |
| Read up to a share of the memory, then push back, and refuse only if nothing has moved for the timeout (chosen) | 100 gold, one send. |

Refused commands are counted and not stored, because a refusal is longer than the command that it answers.

**Where a pipeline ends.** `TRYAGAIN` is safe only if nothing behind it in its pipeline applies, and the protocol does not say where a pipeline ends.

| option | result |
|---|---|
| Refuse commands for 100 ms, or until the socket is empty (7f6d071) | A long pipeline outlasts it. |
| Hold the replies until the client has been quiet for 20 ms (e3b5a02) | A client that pauses for longer, as one does for a lost packet, still applies its writes twice. |
| Close the connection | Clients send everything again, including the commands before the failure. |
| Ask the kernel whether the client has read the reply | It works only on one machine, and a client that reads and sends at once always loses the race. |
| Use a code that no library repeats (chosen) | Programs that match `TRYAGAIN` must change, and go-redis no longer repeats a lone command by itself. |

A lone command looks exactly like the start of a pipeline that has paused, so no rule can keep `TRYAGAIN` for it. The new code also removed the two
timers of the hold.

**A client's own timeout.** A client whose timeout is shorter than a failover, or than its own long pipeline, closes the connection and sends everything again.

| option | why not |
|---|---|
| Cancel the writes when the connection ends | They may have been applied already, and a client that only closes its sending side wants them. |
| Give the second connection the first one's replies | Another client's identical command would be swallowed, which loses a write. |
| Answer the repeated writes with `UNKNOWN` (chosen) | A mistaken match costs an innocent client an error, but no answer is false. |

To keep mistakes rare, the writes must match in their order, and a client must be seen waiting for 100 ms before its leaving counts.

**Refusing a command has effects.** A refused `MULTI` must still open a transaction, or its body would run piecemeal. A refused
`WATCH` must spoil the `EXEC`, and a refused `SELECT` must keep the client out of database 0. These were three separate rules, and two
were missing. They are now one hook in the command table, called wherever a command is refused.

**A wrong guess.** I made the refusal last until the connection had caught up, and forgot that the health probe has a channel and no
connection. After an outage `/health` stayed at 503. The existing outage test caught it.
