# Gets go on through a planned pause

**Problem.** If the last keeper crashed between the fence of a move or a rehash and its end, that shard answered no get until a keeper ran ([`last-keeper-crashes-in-a-pause`](bugs/last-keeper-crashes-in-a-pause.md)). A growing shard is paused for about 4% of the time, so the window was not small.

| option | verdict |
|---|---|
| Clients end the pause after a time | They would have to agree with a keeper that is only slow, which is a second protocol for views. |
| The end of a pause is a further epoch | A keeper that dies between two servers leaves the copies in different epochs, and no route works. |
| The end is published on the old home first | A successor that cannot reach the old home must fence again and wait out a lease. |
| The active view names the last paused revision | Claims raise the revision of a paused view, and a draft of its end may be stored after them. Both routes would then pass. |
| **A flag in the epoch word, and the new home decides** | Chosen, and the only one built. |

The next home is always one of the paused view's copies. So one word on one server ends the pause for everybody: a get of the old home counts only if every copy shows the flag after the get began, and nothing counts in the new view until its home shows none. The new home gets that view one round before the others, or a client could learn of it elsewhere and have no route.

The view names the old home in `read_from`, also after the heir's commit has dropped it. That keeps its extents from a successor's sweep. A copy that goes down, or a lapse, clears it, so a failover is as it was.

An expired key needed one more step. A get raises the horizon on the copies that it knows of, perhaps after the keeper has carried it to a new standby. So the keeper carries it again before that standby is complete.

**Why in every pause,** and not only once stamps are old: a path that runs only after the last keeper's crash would hardly ever be tested. I also expected it to spare gets the pause of a drain. Under the main job it did not: the longest get took 205 ms and the longest write 211, probably because a batch takes its steps together.

**Cost.** A get in a pause asks every copy, as with a lease of 0. Outside one, a client tests one more byte for each message to a home.

**What is left.** Writes wait, as they do 3 s after the last keeper in any case. The pause that raises the level has no such reading, since the view before it is of format 3.

The stories are in `pause_stories.cpp`, with four mutants.
