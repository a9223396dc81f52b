# Dating a subscription from its arrival

`failover-loses-a-celery-result` is open. This file has the designs that were weighed, all by reading. None was built.

## The problem

A subscription begins at the end of its ring, as read after the request has arrived. Celery sends `SUBSCRIBE`, does not wait for the answer, and queues its task on another connection.
If the ring's shard is in a failover, the result's publish and the subscriber's read both wait, and the publish can win. An independent test lost 13 of 24,551 results so, and none without a fault. A raw probe missed 9 of 25,031 messages that were published 20 ms after the `SUBSCRIBE`.

A fix must start no later than the arrival, and must still leave out every message that was acknowledged before it.

## The options

| option | why not |
|---|---|
| Start at the last end that the gateway knew | That delivers messages which were acknowledged before the `SUBSCRIBE` was sent. |
| Hold the gateway's later writes until the subscription has its position | One subscriber of a shard that is out would stall everybody, and the two connections may be on different gateways. |
| Put the time in an entry's id | The id names the entry's body, and must be unique among all publishers. With enough bits of time that an idle ring's old entry cannot pass for a new one, too few random bits are left. |
| Put the time in the body, as a message of an unknown kind, which old readers skip | A body is stored before its entry is added, so the dates are not in the ring's order. In a failover a stalled batch lands behind newer ones. Each subscribe would have to read a whole timeout's worth of bodies. |
| Add a small entry with the time before each entry | It is in order and within the format, but up to doubles the entries of every ring, and so halves what a page and a follower hold. |
| Give each entry the time of its plan, raised to that of its predecessor | A subscriber steps back through the head that it has read anyway, over entries whose earliest time lies after the latest time of its arrival. It costs 8 bytes an entry, but programs of 0.5.0 would take such a ring for a damaged one. |

The last is the one to build. It needs a new format level, and so waits for the next change of the format. It still leaves a window as wide as the error of the cluster's time.
