# `full-while-indexes-grow`

**Found by** the simulator, in three seeds with different causes. In each a rehash found no memory while inserts waited for it, so the shard refused puts for a second.

**Seed 91005184 at `285443c9`.** The keeper had just lost its connection to a server, which the view still had as up. Without that server's rack there seemed to be no room to clean beside a larger index.
Taking the memory already told an interruption from a lack of room, but this earlier check did not.

**Seed 4116858 at `f43d9c0c`.** The home really was full. Two indexes had grown eightfold ahead of their keys, while a move had given each a second copy there.
The limit on such growth counted the slots that fit an extent, but the simulator's parts have 16 slots and take an extent each. It now counts those. Real clusters have no such parts.

**Seed 94 of `changes` at `9022bed4`.** Half of the group was silent, so the view could not catch up at all. A rehash that finds no memory while a server of the view is out of reach now gets no put refused. That mends the first seed too. A story with a silent majority passed without the fix, so only the seed shows this case.

**Cost.** None.

**Test.** The story `AConnectionBreaksAsAnIndexIsToGrow`, which was seen to fail without the first fix, and its mutant `unreached_server_is_full`.
