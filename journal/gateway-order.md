# The order of pipelined commands in the gateway

**Problem.** Redis runs a connection's commands one after another. Tessera's client orders only writes to one key, and a
write takes three or four round trips, so a gateway that keeps Redis's order gains nothing from a pipeline.

**Options.**

| order | SET/s | what it promises |
|---|---|---|
| one command at a time (`--ordered`) | 30,000 | Redis's order |
| by key | 110,000 to 166,000 | Each key's order, which is what Tessera promises anywhere |
| reads overlap reads, writes overlap writes | not built | Nothing more that is useful: "write the data, then the flag" is still unordered |

The figures are for 50 connections, pipelines of 64 and 1,200-byte values, on a shared machine.

**Choice.** By key, with `--ordered` for applications that need more. Every command without a key is a barrier. That
makes `PING` a fence, and means that `HELLO`, `AUTH` and `MULTI` never meet a command in flight.

Two reads of one key need ordering too, since the first can retry and see a newer value than the second. Making the
second wait would slow every pipeline on a hot key, so it shares the first one's answer if both had arrived before the
first was submitted.

**Timeouts.** A timeout for each command is not enough. `INCR k`, `GET k` fifty times over would wait 200 s in an
outage, and clients send a command again after 5 s. A deadline counted from arrival fails long pipelines on a healthy
cluster, and the arrival time of bytes still in the socket is unknown. So a command gets its whole timeout, and one that
times out has the backlog behind it refused.

**A wrong guess.** A quarter of the gateway's samples under GET were kernel wake-ups, so I held each batch back until the
one before had ended, to make fewer and larger messages. CPU time for a GET at a pipeline of 16 was 7.0 to 7.4 us with
that, and 7.1 to 7.6 us without. Capping a batch at 128 or 256 requests, for the cache's sake, gave 5.7 to 6.3 us against
5.9 to 6.7 us, and cost the servers more at a pipeline of 64. Neither was kept. The machine was oversubscribed, which
enlarges batches by itself, so a quiet one may give another answer.

**What the checks found.** 60,000 random commands sent to both Valkey 9.1 and the gateway differed in two ways: a repeated
`IFEQ` was accepted, and fmt 9 printed 1e-20 with 20 decimals when asked for 17.
