# `stalled-handshake-sets-the-time-back`

**Found by** a check of the clients' record, in which three keys were answered 4 to 9 ms past their expiry on a loaded machine, and then by a review. A second such check met it again, and traced it to the same line.

**How it showed.** Each send of an opening client took 40 ms. It then returned a key to a get that began 82 ms after the expiry, and a lifetime was 40 ms short. All clocks were right.

**Cause.** A server reads its clock between the client's proof and its welcome, so the client knows that clock to within those two instants. It noted the first of them after the send. A send wakes the server, which on a loaded
machine often takes the sender's processor. The server's reading was then dated too late, the client took the server's clock to be behind by as much, and the servers outvoted its own. A later reading mends that only as far as it must.

**Fix.** The instant is noted before the send. The other readings, of clocks, epochs and stamps, were dated that way already.

**Cost.** None.

**Tests.** `Handshake.DatesItsQuestionBeforeTheSend`, and the script. The simulator cannot show it, because its clock stands still within a turn.
