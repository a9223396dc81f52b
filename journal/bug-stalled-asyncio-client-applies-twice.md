# stalled-asyncio-client-applies-twice

**Found by.** An independent test of the fix for [stalled-client-applies-twice](bug-stalled-client-applies-twice.md), which left this hole.

**How it showed.** The loop of redis-py's asyncio client was blocked for a second, with a timeout of half that. Its `INCRBY 100` gave 200 in most games.

**Cause.** On waking, asyncio reads the socket and fires the timeout in one turn. So its close is no reset, and the gateway wanted one.

**Fix.** A stalled client's orderly close counts too, unless it has sent `QUIT` or is still owed replies. That alone left 2 of 10 games wrong, because the resend overtook the close on another thread. So the
watch over stalled clients now tells of closes as well as resets.

**What is left.** If a look falls between the client's read and its close, the gateway takes the replies as received. That is [a reply lost on the way](bug-reply-lost-on-the-way.md), inside the client. It is as likely as that
gap is long beside the time between looks, which is about as long as the stall so far.

**Cost.** A client that leaves a write's reply unread for 100 ms, then reads it and closes before the next look, looks the same. The next equal write within 5 s gets `UNKNOWN`, and is not applied.

**Test.** The script.
