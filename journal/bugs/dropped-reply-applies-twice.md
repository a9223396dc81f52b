# dropped-reply-applies-twice

**Found by.** A check of the argument in [reply-lost-on-the-way](reply-lost-on-the-way.md).

**How it showed.** The network dropped the prompt reply to an `INCRBY`. The client timed out, closed and sent it again, which gave 200.

**Cause.** The gateway forgot a write when its reply had left in time, although nobody had acknowledged that.

**Fix.** Writes are [kept until their replies have been taken up](stalled-client-applies-twice.md), which for a client on another machine means
acknowledged. If the close comes while the kernel is retransmitting, the rest are remembered. A reset needs two retransmissions, because it acknowledges
nothing. With 16 KiB or more outstanding the rule does not apply, since a client that reads only after it has sent everything can drop replies too.

**What is left.** A client that gives up before those retransmissions, or whose close is lost too and comes after its resend.

**Cost.** A client that closes only its sending side while its replies are being retransmitted has those writes remembered.

**Test.** `tests/repros/dropped-reply-applies-twice.py`.
