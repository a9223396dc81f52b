# short-stall-applies-twice

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which left this hole.

**How it showed.** ioredis, with a timeout of 150 ms, stalled for 165 ms. Its `INCR` applied twice in 5 of 12 games, and in all 12 if it sent a second one during the stall.

**Cause.** There were three. Looks at an idle client grew rarer before a stall could have been seen, so one at 99 ms was followed by one at 198. A reply that left soon after another was given the age
of the next one. And a reset counted only if the last reply had been withheld or had lain for 100 ms, which one that left just before the stall was seen had not.

**Fix.** A look comes when the oldest unread reply is 100 ms old, and looks grow rarer only after that. A reset counts whenever the last look found a stall.

**Cost.** A client that pauses between its last command and its reading, just as its first reply turns 100 ms old, and then resets, is taken for one that has timed out. In a steady stream
of replies a stall is still seen up to 25 ms late.

**Test.** `Uptake.AStallIsSeenInTimeHoweverTheRepliesAndTheLooksFall` and the script.
