# Requests that come one by one, and quiet clients

**Problem.** With 1,800 slow clients on separate machines a request cost five messages, and a quiet client took 45 ms of CPU time a second on 400 servers. Poisson arrivals did 0.75 of Valkey's work per CPU-second.

## What changed

- **Clocks are counted when the time is asked for.** Each reading used to count all readings, which is quadratic in the servers.
- **`Upkeep` alone renews the polls** of voters and copies. A request tests its route's expiry, and then finds the polls renewed. It runs from the engine's timers, since one of its own would only add to a lone request's cost.
- **A poll waits for a ride for as long as the lease allows,** about half a second, and not 110 ms. An owner that polls seldom, or a server with no keeper, gets no wait.
- **The clock of a member is read on the member's own connection.** It used to get a second one.

These were measured only together, on 40 servers and eight cores of a busy machine. Each client made two requests a tick. Each cell lists its runs.

| 700 clients | clients' cores | messages a request | p99, ms | longest, ms |
|---|---|---|---|---|
| Before | 4.0 | 3.11 | 212 | 434 |
| After, on the same cluster | 3.1, 2.9 | 3.04, 3.02 | 62, 22 | 210, 168 |
| Later, with the engine of rows and a busier host | 3.8, 4.4 | 3.05, 2.92 | 120, 344 | 315, 1,007 |

With 450 clients, which is the share of eight cores in 1,800 on 32, the longest wait was 226 ms before and 21 ms later. The full size was not run.

**Messages hardly fell.** By a count from the code, a get of a new key needs the home, the record's server and, every 100 ms, each standby. The last is the lease that stops a deposed home from answering, and a longer one lengthens
every failover from a silent home. A put needs at least four. So the polls were a smaller part than I had guessed.

## Descriptors

| option | verdict |
|---|---|
| Ask only the groups in use | With no keeper, a busy client could no longer turn to another group, which is a promise. |
| Ask the others once a stamp is late | A client that asks once a second would see that only after their stamps had lapsed. |
| Close a connection once its clock is read | A reading counts only while its connection lasts, which is how a restored client is found out. |
| **Hang up on unused groups when a request lacks a descriptor, and leave them alone for a minute** | Chosen. No rule of safety changes. In that minute such a client needs a keeper to turn to another group. |

The cure is not complete, so the bug stays open. On a busy machine 6 of 80 clients were not served in 4 s, and the others within about 120 ms. The cause is not traced. Such a client may never have had a view of the key's shard, and so counts none of its servers as in use.

A request that needs the time still needs descriptors for most servers. And only the client's own shortage frees any, not the application's.

## Spinning

A client with at most eight requests spun for up to 100 µs before it slept, while a budget showed that this paid. Twelve clients made 58,000 Poisson requests a second, which kept five of eight cores busy.

| build | work per CPU-second, over Valkey's | median, µs |
|---|---|---|
| Before all of this | 0.99, 0.87 | 377, 426 |
| **After, with the engine of rows** | 0.85, 0.86 | 434, 414 |
| That, and spinning | 0.95, 0.89 | 430, 492 |

The differences are within the noise, so **the target of 1 is missed,** and spinning was not kept. An earlier trial with more idle cores saw it cut the median by two fifths and save no CPU time. A get of a new key wakes
a process four times where Valkey's does so twice, and two thirds of a slow client's time is the kernel's.
