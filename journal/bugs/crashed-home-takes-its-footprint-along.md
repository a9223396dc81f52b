# `crashed-home-takes-its-footprint-along`

**Found by** an independent test of the fix for `placed-keys-leave-no-room-to-fail-over`.

**How it showed.** The home of a full group's largest index crashed with its keeper. The other shards took puts up to nearly four times the room, and the lost blocks could not be rebuilt.

**Cause.** Only the home had the shard's footprint, so until its heir's first report the others sized the berths by their own copies. They also ignored a draining home and a server whose table they read for the first time, and a new keeper reported no keys until it had counted.

**Fix.** Every copy has the footprint, any server of the group counts, and the first reading of a table fetches the footprints too. A keeper leaves the last one alone until it knows the room.

**Cost.** One WRITE of 16 bytes to each standby a second, in a message that goes there anyway.

**Tests.** The script, and the story `TheHomeOfALargeIndexCrashesBesideFullShards` with its mutant `footprint_only_at_home`. Both were seen to fail first.
