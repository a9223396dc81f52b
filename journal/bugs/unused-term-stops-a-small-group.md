# unused-term-stops-a-small-group

**Found by.** The simulator, with seed 3025721.

**How it showed.** At 2+2 on four servers, two lost power just after a shard had passed to another keeper and back. It never failed over.

**Cause.** The other keeper had begun a term in etcd, and left before it took over any server. The first learns of that when a commit fails. But it
needed etcd's vote to try one, and no run of etcd had its view any longer.

**Fix.** A keeper that finds another view in etcd while it asks for the vote takes the shard again, as after a commit that failed.

**Cost.** None.

**Test.** The story `HalfOfAGroupOf2mDiesAfterATermThatNoServerSaw`.
