# `small-rack-lets-puts-share-a-rack`

**Found by** a review of the quota, during the work on `returning-server-fills-the-cluster`.

**How it showed.** A 2+1 group stood in three racks, of which one had a single, smaller server. With no fault it took puts until its segments had two blocks in one rack. The loss of that rack then cost 11,282 of 29,218 keys.

**Cause.** The quota is the most that fits on the group without its smallest servers. If that left a rack out, the sum let the other racks take two columns each, and `place_segment` did the same once the small rack was full.

**Fix.** How many columns a rack may take now follows from the whole group (`columns_of_a_rack`). If that lets the group lose a rack, a full rack makes new segments narrower, as a full server does (`widest_k`), and the quota counts on no more than that.
Two blocks share a rack only if at most `m` racks have any room, which the quota forestalls. The packer does not refuse then, because that would stop cleaning and so deletes.

**Cost.** Such a group holds less: the script's takes 15,677 keys, where it took 29,218.

**Tests.** `Room/EveryShape.*/SmallRack`, the story `OneServerIsLeftOfARack` (mutant `share_full_rack`), and the script.
