# `large-racks-take-the-clusters-time`

**Found by** the simulator at `59e0b47a`, in seed 2000003329. It is the price of the rule that [half of the servers must answer](../majority-time.md#half-must-answer), and stays.

**How it showed.** Two groups at 2+2 each lost two racks, which their data survives. Those racks had 7 of the 13 servers. Plain requests went on, but keys with an expiry were unavailable.

**What mends it.** One empty server in place of a dead one makes half. A drain of the dead was tried first, and is refused, because each group had only three servers left for four columns.

**The test changed.** The simulator's last crash demanded answers that the rule forbids. It still takes the same servers out. If they are over half, a new client must first write and read a new plain key, and any other key may fail only for lack of the time. It then restarts the excess empty, and demands every answer as before. The three seeds that showed this pass with the restarts alone. With the largest racks made the victims, 26 of 4,000 seeds came here, and passed both steps.
