# `cold-start-forgets-a-dropped-archiver`

**Found by** a review.

**How it showed.** One archiver was dropped, and the other's disk went back to before that. The cold start loaded it, although the dropped one had a later synced write.

**Cause.** Only a whole restore by an operator compared the copies with the time of the last drop.

**Fix.** The check is in `read_snapshot`, with the others of its kind, and cold starts and restores of chosen keys ask for it.

**Cost.** A restore of chosen keys from the archive needs etcd while a loss is open. A power cut within about a second of a drop can leave the start to the operator. `up` and a new cluster have no etcd that could know the time.

**Test.** The script, which was seen to fail before the fix.
