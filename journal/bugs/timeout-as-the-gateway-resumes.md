# timeout-as-the-gateway-resumes

**Found by.** A fuzzer whose pauses of the gateway end just as its clients time out. It also covers `late-close-applies-twice`.

**How it showed.** On direct connections, up to 12 of some 100,000 `INCR`s in a run were applied twice. Earlier runs had shown two such writes, which
nobody had traced.

**Cause.** All five that were traced had one cause. After the pause, a timer looked at the socket first, and rightly found its bytes 300 ms old. The
read that followed made no look of its own, and dated them as new. The client's close, a few milliseconds later, then seemed too early for a timeout.
Reading found three more holes. A late reply was forgotten after 100 ms, or at the client's next bytes, although the client had not read it. A reply
counted as prompt if the thread was held up just before it sent it. And a write could begin after a look had found a reset.

**Fix.** Bytes keep the age that the first look gave them. A pipeline stays open until its client has read a late reply, for which the gateway asks
the client's socket if that is on its machine. A reply is timed after it has left, and a reset stops the connection's writes.

A review had also noted that a second pause counted as time spent reading on towards a hidden close. Each step of that wait now counts for 25 ms at most. No script aims at it.

**Cost.** One more reading of the clock for each batch of replies, and a query of the kernel after each late one.

**Test.** `Presence.BytesKeepTheAge…`, `Presence.AThreadThatIsHeldUp…`, `Closing.AClientThatLeavesALateReplyUnread…`, and the scripts of the two
names. The fuzzer then ran through 1,170 pauses with no write applied twice.
