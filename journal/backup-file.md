# The backup file, and what restore does to live keys

**Problem.** A damaged file must be refused before anything changes, at 500 MB/s and in bounded memory. One client spends
about 10 us of CPU on an insert, which is 120 MB/s at 1,200 bytes, so both directions need several threads.

**Checksums.** One checksum over the file, or a chain from block to block, makes writers take turns, and cannot vouch for a
block while the second pass applies it. Independent checksums miss a block that is dropped, repeated or taken from an older
backup. Seeding each block's checksum with its offset and the file's random id catches those, and lets threads reserve an
offset and write side by side. The last block's offset then fixes the file's length.

**Two passes.** Restore reads the file twice, so it cannot read from a pipe. Staging the keys in the cluster would double
its memory, and there is no atomic switch.

**Live keys.** Overwriting by default would let one mistyped `--config` undo purchases. Keeping by default would let an
operator believe that a rollback had happened. So a cluster with keys is refused until a flag says which is meant.

**A wrong guess.** I expected the largest batches to be the cheapest. User time for each restored key was 7.9 us with 128
puts in flight, 9.3 with 256, 10.5 with 512, 11.6 with 1,024 and 13.6 with 4,096: the requests fall out of the cache between
their steps. Kernel time stayed at 2.0 to 2.8 us on loopback. 512 leaves room for a slower network.

**Earlier backups.** A backup used to replace a file of the same name. After a power cut, a scheduled run would find an empty
cluster and replace the only copy of the data, so it now takes `--overwrite`.

**What limits a restore.** I expected the client to, and more threads to help. MB/s on 32 cores, single runs:

| threads, homes | 100 B | 1,200 B |
|---|---|---|
| 4, 1 | 81 | 463 |
| 8, 1 | 104 | 529 |
| 16, 1 | 91 | 475 |
| 16, 4 | 211 | 953 |

The home's one thread does. An insert reads two buckets of every level twice, and 4 million keys need four levels, so it costs
the home 16 scattered READs. 500 MB/s of 100-byte values is 3.8 million inserts a second, which takes a different design: building
stripes and an index offline. That would work only on an empty cluster that is not serving, and was not built.

**Large values.** A put of 1 MiB spent 40% of its CPU in page faults, because `malloc` returned each buffer to the system.
Keeping the last 32 MiB of them took it from 1,510 to 760 us.

**Since format 2.** Threads no longer reserve offsets: one thread writes the blocks in order, so that a backup can go to a pipe. A restore
from a pipe copies it to a temporary file first, because refusing a damaged backup before anything changes was worth more than the disk.
[backup-cuts.md](backup-cuts.md) has the rest.
