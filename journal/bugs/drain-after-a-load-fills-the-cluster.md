# drain-after-a-load-fills-the-cluster

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. Release 0.3.0 has it too.

**Found by.** An independent test of the commands.

**How it shows.** A drain begins within about 2 s of a bulk load. It is accepted, every put is then refused as full, and the command exits with 1 some 15 s later. After a rest the same drain is refused.

**Cause.** `find_lack_of_room` counts a shard's stripes, and not what is still in its log. That matters where the logs are large beside the data. Counting the whole log would also refuse
sound drains under a load of overwrites, which take no further room.

**Test.** `tests/repros/drain-after-a-load-fills-the-cluster.py`.
