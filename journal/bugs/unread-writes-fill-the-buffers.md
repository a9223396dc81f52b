# unread-writes-fill-the-buffers

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which caused it. No release had it.

**How it showed.** Two dozen senders read one reply and then no more. A small gateway refused the large values of other clients for as long as those stayed connected.

**Cause.** Each unread write is remembered, in about 3 MB for a connection. The rule that closes a hoarder after 60 s did not apply, because the kernel held the replies.

**Fix.** While memory is short, the writes of a client that has been stalled for 60 s are taken as read. Closing it would forget them too, and would break a sender that works.

**What was rejected.** Forgetting as soon as memory is short would apply the writes of any brief stall twice at such a time.

**Cost.** Such senders can still fill the buffers for their first 60 s, as those with large replies can. One that times out after longer than that, while memory is short, can apply its writes twice.

**Test.** The script.
