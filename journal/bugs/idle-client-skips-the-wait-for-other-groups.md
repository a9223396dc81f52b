# `idle-client-skips-the-wait-for-other-groups`

**Found by** a review of [the fix that has clients ask all groups for the time](client-shares-a-groups-wrong-time.md), in which it was a gap.

**How it showed.** The clocks of one group and of an idle client stepped ten minutes ahead. The other groups answered it after 0.8 s, and about 100 of 300 live keys were gone for everybody.

**Cause.** A client waits for no server that has owed an answer for a second. It counted that from the time at which a poll was queued, and a poll can lie unsent for as long as the client is idle.

**Fix.** After an idle time that second starts again, unless the server's last poll failed. And the answer to an older poll no longer ends the wait for a newer one.

**Cost.** If half of all servers are silent, a client that is often idle waits for them until `silence_ms` has passed, and for a second at most in each request.

**Test.** The script. A story that paused the client's machine passed without the fix too, so it was not kept.
