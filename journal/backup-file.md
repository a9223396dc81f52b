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
