# `cold-start-judges-a-blank-view`

**Found by** CI, where `second-cut-finds-no-cold-start` failed once.

**How it showed.** Both archivers said that the archive had fallen behind, and then one loaded the cluster all the same. Nothing was lost, but an operator who believed them would have begun a restore by hand. With five copies of the script on three cores, 3 runs of 20 showed it.

**Wrong guess.** The first suspect was a stream that a stalled disk had taken off the view's list. That would have kept the cluster shut, and the script had read its save.

**Cause.** After a power cut the keepers publish the views one by one. Status puts a blank view in the place of one that is missing, and counts its index as lost. The cold start meant to wait for such a shard, but it compared the counts of views and of shards, which are always equal. So it asked the blank view whether its streams had kept up.

**Fix.** It waits until every view has a revision. Each script that waits for "fallen behind" or "serves again" had the same race.

**Cost.** None.

**Tests.** The story `AnArchiverLooksBeforeEveryViewIsBack` catches the mutant `cold_start_judges_a_blank_view` in 40 seeds of 40. The script passed 30 runs of 30 under the same load.
