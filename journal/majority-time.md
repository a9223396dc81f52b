# Only a majority tells the time

## The problem

A client waited up to a second for other groups' clocks, and then went by those that it had. One that was cut off with a group whose clocks were 20 minutes fast dropped a request id, and the purchase applied twice (`wrong-clock-applies-a-purchase-twice`). The same
waits held up requests that needed no time (`wrong-clock-waits-while-most-servers-are-dark`). Four timers and three tie-breaks had grown around the guess.

## The rule

The time is known only while most machines agree to within 2 s, in readings no older than 3 s at the request's start. A request that needs it waits otherwise. The rest never look at a clock. Planning stays a pure function: its input has an optional time, and its
result may be "lacks the time".

## Options

None of these was measured, since they differ in answers and not in speed.

| question | option | verdict |
|---|---|---|
| Without the time, a key with an expiry | is answered as alive | A lock or a session would outlive its expiry for the whole outage. |
| | **makes the request wait** | Chosen. Such keys are unavailable while over half of the servers are dark. |
| A majority answers, with split clocks | go by the wide interval, as before | Nothing expires early, but a 10 s lock can last for hours. |
| | let the client's clock, or the last majority, decide | That is two clocks of four, and so no majority. |
| | **wait** | Chosen. With three servers, one wrong clock and one dead server stop these requests. Six scripts expected answers during such a tie. They now let the third server return after 3 s, and keep their verdicts. |
| An old agreement | carry it on, and widen it by the drift | A virtual machine's clock can miss a pause, so its upper bound is none. |
| | **ask again** | Chosen. |
| Who counts | every listed server | Tried. Seed 54 of `calm` lost four of seven servers, two at a time, and a whole cluster then had no time. |
| | **voters, servers that are up, and all of a group whose views are unknown** | Chosen. The price is that a dead server's right clock stops counting once it has lost its vote. |
| The machines of silent servers | one each | A cluster on one machine would have no time after one crash. |
| | by the host in the address | Containers and tunnels make it wrong both ways. |
| | **the same share as of the servers** | Chosen. So the promise assumes that most servers, and not only most machines, are right. |
| | **and at least one for each silent rack** | Added in review. A machine with four of six servers had told the time alone to a client that heard no other. The manual gives the servers of a machine one rack, so racks show that, and a cluster on one machine still has its time while most racks answer. |
| An update function without the time | waits | Every `INCR` of the gateway would wait for clocks. |
| | **runs, and again later if it sets an expiry** | Chosen. One that stores `latest_ms` inside its value gets an estimate, as from `time_ms()`. |

Keepers only nominate expired keys by an estimate. The delete goes through an ordinary client, and so obeys the rule.

## A wrong guess

Readings were first counted by address. The simulator's new fault, a minority of wrong clocks, showed within the hour that a dead server's address can lead to a wrong clock and give it a second vote. They are now counted by incarnation.

## Half must answer

Dead servers later kept their say until they were drained, but were left out whenever all the others agreed with the caller. Three wrong clocks of seven could so [expire a lock early](bugs/silent-clocks-count-as-dead.md), once the other four had been paused in turn.

| option | verdict |
|---|---|
| Any survivors tell the time | A paused server looks like a dead one, so a minority decides. |
| Only more than half do | A group of four at 2+1 would lose its time with two deaths, although a right clock must be among the rest. |
| **At least half do, if they agree with the caller** | Chosen. Most clocks are right, so any half has a right one. It is one more condition, and no message. |

The price is that request ids and expiries wait while over half of all servers are dead, and neither drained nor replaced. Plain requests go on. Of 28 scripts about clocks, only [`last-death-stops-the-clusters-time`](bugs/last-death-stops-the-clusters-time.md) showed that. The error names both remedies.

It was first to name only `drain`. But the new script showed that a drain is refused while a group has fewer servers up than its code is wide, as with two of five at 2+1. That refusal is right, so such a group needs a new server.
