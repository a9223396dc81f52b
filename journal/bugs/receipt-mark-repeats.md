# `receipt-mark-repeats`

**Found by** a review of [the receipts](../receipts.md).

**How it showed.** A server and its shard's keeper go back together, to a snapshot from within the last fold. The keeper numbers its messages again, and one time in 65,536 it drew the mark that a receipt has. The restore then passed, and that fold's keys could be old or lost.

**Cause.** A receipt's word has room for only 16 bits of mark.

**Fix.** Each message takes two numbers, each with a mark, and the other servers keep a receipt for both. Both must repeat, by a chance of one in 2^32, which is that of damage that passes a CRC-32. The promises now name it among the random numbers that must differ. No mark can make it zero.

It needs no new format, since every keeper of format 4 checks all the receipts that a table has. A table has room for two from each of 64 servers. While a shard that changes groups has more members, a first receipt displaces a second.

**Cost.** A worker's message that changes memory carries two small WRITEs for each server that has answered since the last, where it carried one. The ring holds 126 messages and not 252, so a worker waits for a late member after 63.

**Tests.** The story `ARestoredKeeperDrawsTheSameMarks` gives the server the mark of each witness's latest receipt. It was seen to fail before the fix, and catches the mutant `one_mark_for_a_message`. Its earlier form copied all the marks of the ring, which no width could pass.
