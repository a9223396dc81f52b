# The fleet

**The question.** Does throughput grow in proportion to the groups, up to 35 million operations a second from 1,800 clients, and is a crash at that load over in 10 s? Do 5 billion keys fit and serve?
[Four groups](one-and-four-groups.md) collapsed near their top rate, so they come first again, and more follow only if four hold 85% of linear.

## Which machines

A group of machines with four cores was bound by its links, which are tunnels that run on those cores. If eight cores carry twice as much, the fleet needs half as many groups and machines, and is nearer to the 40 servers that it is meant to have.
Eight machines with `iperf3` can tell.

They do not. Two machines with eight cores sent 6.0 and 3.2 Gbit/s, and two with four sent 1.2 and 4.1. None used over two cores for it. So machines have four cores, and their links differ by a factor of five.
Keys are spread evenly, so the slowest server binds a cluster. Each run therefore measures all links first, and makes servers of the fastest machines.

## One group's share of 5 billion keys

**The question.** A twelfth of the keys is 417 million, which takes 140 GiB and so does not fit one machine. Does one group load them without stalls, and how long does that take? That decides whether twelve can be tried.

**At `7f8429b0` it failed.** Ten servers of 14 GiB had 20 shards and four keepers, and 150 clients on ten machines loaded values of 100 bytes. With all links in use at once, each carried about 2 Gbit/s.
The load ran at 1.3 million keys a second until the indexes had to grow, at 30 million keys, and at 0.55 million after that. Within 90 s more, two of the ten machines gave up with "the index must grow", so the run was ended at 80 million.
The keepers' links bound it: each received 1.7 Gbit/s, which is 1,500 bytes for each insert. Each step of an index paused its shard for 80 to 240 ms, about every 3 s.

## Four groups again

**The question.** [A slow server no longer fails requests](one-slow-server.md) on one machine. Do four real groups now carry 85% of four times what one does on the same machines, once cleaning has settled?
