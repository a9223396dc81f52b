# Where the fleet's time goes

**The question.** With the brief's 40 servers and 1,800 game servers on separate machines, how long does the main job take beside the least that those machines could need, and is the rest spent computing, sending or waiting?
One machine cannot say, since its 32 cores fill before one group of the four does, and loopback has no links. [The earlier fleet](the-fleet.md) had 120 servers, and no account of its waits.

The smallest cluster that has that shape is 40 servers, 16 keepers and 72 client machines with 25 game servers each, all with four cores.
