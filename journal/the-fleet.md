# The fleet

**The question.** Does throughput grow in proportion to the groups, up to 35 million operations a second from 1,800 clients, and is a crash at that load over in 10 s? Do 5 billion keys fit and serve?
[Four groups](one-and-four-groups.md) collapsed near their top rate, so they come first again, and more follow only if four hold 85% of linear.

## Which machines

A group of machines with four cores was bound by its links, which are tunnels that run on those cores. If eight cores carry twice as much, the fleet needs half as many groups and machines, and is nearer to the 40 servers that it is meant to have.
Eight machines with `iperf3` can tell.
