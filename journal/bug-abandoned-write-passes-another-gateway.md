# `abandoned-write-passes-another-gateway`

**Found by** a review. It is open.

**How it shows.** A gateway stalls within a long `MSET`. Its client closes, and stores a purchase in one of those keys through another gateway. That ends OK, and the first gateway overwrites it when it resumes.

**Cause.** The turns and holds of [unseen-close-undoes-a-later-write](bug-unseen-close-undoes-a-later-write.md) are in one gateway's memory, so another waits for none of them. On the same gateway, a command that is unread on an open connection holds nothing either.

**One gateway can do it too.** If the script sends its purchase to the stalled gateway, on a connection that is already open and just after the close, it is overwritten as well. That showed in six runs of six on busy cores, and not in one on an idle machine. It has not been traced.

**What a fix would take.** The order would have to be in the store, so that a late write is refused if its key has been written since it arrived. Dropping a write at its client's close is not enough, since the close may be late, and some jobs close only their sending side. No fix has been tried.

**Test.** The script, which is expected to fail. It shows the case of two gateways only.
