# `overload-collapse` and `many-writers`

**Found by** earlier independent tests.

**How it showed.** Past its peak a cluster failed requests by the million and took healthy servers for dead. With 1,500 writers, open chunks filled the log and puts waited for seconds.

**Cause.** A server had one thread, on which the keepers' probes and folds queued behind clients. Clients fought for the log, and nothing made them send less.

**Fix.** Servers have several threads and answer probes apart, the keeper paces writers, and clients send larger batches less often while the homes are late. [Overload](../overload.md) has the trials.

## Why the script still did 0%

1. **Clients learned too late.** With 225 clients to a core, each step of a client waits for seconds. The limit on requests in flight took two slow gets in succession, and by then every client had accepted 14,000. All their
   time went into accepting and expiring requests. A client now sets the limit as soon as it finds that it has stalled for half a second, also in the middle of a run of submits.
2. **The limit leaked.** It lapsed after 5 s without a get, although the caller was pressing against it, and it doubled at every look while a client happened to have a core. It now lasts while it is reached, and doubles at most four times a second.
3. **The servers [spun on every connection that was cut](cut-peer-spins-the-server.md).**
4. **The script could not pass.** It counted only requests that were due after its warm-up, and a client that is refused never gets that far in its timetable. It also took any new epoch for a failover, and those were the planned moves
   by which keepers [spread the homes](../homes-by-writers.md). It now counts the same seconds with no warm-up, and counts failovers and servers that a keeper called down.

These are single runs of the same load, scaled down, on a machine that was busy with other work. The figure is the median second, as a share of the calm rate.

| build | cores, clients | share | accepted requests that failed |
|---|---|---|---|
| Before | 3, 675 | 12% | 65% |
| A limit after a stall, of twice what was in flight | 3, 675 | 31% | 43% |
| The spinning mended, and nothing else | 1, 225 | 0% | 94% |
| That, and a limit of what was in flight, which still lapses | 4, 900 | 75 to 115% | 18% |
| **All of it** | 1, 225 | 80 to 114%, in three runs | 1.3 to 1.6% |

Stalls of 0.2 and 0.4 s as the threshold gave results within the noise of each other. It is half a second, which spares a game with an ordinary hitch.

**Cost.** A client that reads, had nine or more requests in flight, and was not polled for half a second, refuses a burst of over 256 as busy until a get has been quick. A submit reads the clock for one new key in 128.

**What remains.** Some accepted requests still reach their deadline. They are about as many as the writes of the hottest keys, whose starved writers take turns ([`slow-link-waits`](slow-link-waits.md)), but they were not counted by kind.
At full size on a quiet machine, one run did 60% of the calm rate, and 9.2 of 26.9 million accepted requests failed. Their cause was not traced. `many-writers` is fixed: it passed both runs there, with a p99 of 44 and 72 ms.

A second reader found that script looser than the first one, because it counted answers that came many seconds late and let any planned move pass. It now has its warm-up back, with clients that drop a refused request. A second storm follows
once the homes have spread, and no epoch may change in it. That version at first gave no verdict, because its load exited with 3. It has given one in every run since [an open outlasts slow servers](many-clients-cannot-open.md).

## Why accepted requests fail

A trace of one client in 60 showed that they had a processor only about once a second, with gaps of up to 7 s. Nearly all failures were of requests from the warm-up, which the script's figure leaves out. The clients that failed had
started late, and had accepted a second's worth, about 2,400 requests, as their first batch. Their limit was set at that size, and two things then kept it there or doubled it:

1. Only a slow get that began after another had ended could lower the limit, which took such a client 10 s. Now each further stall with no quick get before it lowers the limit too.
2. A change of view made any get that had just ended count as quick, and the homes spread during the storm. Such a get now counts neither way.

These are single storms at full size, on eight cores that other work shared, so they are rough. Each storm has several million accepted requests.

| | requests that failed, with the warm-up | without it |
|---|---|---|
| Before | 0.6, 1.0, 1.1 and 1.3 million | 6, 7,000, 12,000 and 20,000 |
| After | 0.3, 0.4 and 0.6 million | 0, 700 and 700 |

**Cost.** A client that stalls twice in succession, with gets in flight and none answered quickly in between, can fall to 256 in flight. It regains the rest by doubling four times a second.

**This stayed open** until [clients rested](../resting-clients.md). The median second did 30 to 41% of the calm rate in the two full runs, before and after, and about 55% in single storms. A first batch of thousands still fails in a client that has 1/225 of a core. Nothing tells a client with
nothing in flight that it is about to starve, and a limit on every first batch would refuse ordinary bulk loads.

**Tests.** `PressedClient.*`, `StalledClient.*`, `AStalledClientIsNotFlooded` and the other stories in `tests/sim/client/overload_stories.cpp`, and both scripts, which need a quiet machine.
