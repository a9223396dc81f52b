# A keeper's jobs held each other up

| bug | found by | how it showed | cause | fix | test |
|---|---|---|---|---|---|
| `rebuild-holds-up-folding` | an independent test of the keeper | The crash of a holder of blocks stopped folding for 16 s on large servers. | A shard's jobs ran one at a time, and a rebuild's step was a whole block. | Jobs run side by side in lanes, in steps of a few MiB. See `keeper-lanes.md`. | The story `FoldingGoesOnBesideASlowRebuild` |
| `crash-loop-stops-rebuild` | a public report of another system, replayed here | A server that kept crashing kept its group from becoming whole. | Every unfinished block was thrown away whenever a server came or went. | A block's transfer now outlasts a change of the view. | Its script |
| `tune-rebuild-during-failure` | an earlier independent test | A new limit had no effect on the rebuild at hand. | The wait was fixed by the old limit. | The wait follows the limit as it is now. | Its script |
| `failover-waits-for-growth` | a review | From reading only. A failover waited for an index's growth to end. | Growth was one long job. | A rehash runs in steps, and now fills its new table in steps too. | `TheHomeDiesDuringARehash`, `IndexImage.IsLaidOutInStepsIfItIsLarge` |
| `growth-waits-after-pause` | an independent test of the core | After a pause of more than `m` servers, inserts failed for 20 s more. | Each rehash that met an unreadable record doubled the wait before the next. | A server's return, or any change of the view, ends that wait. | `ASegmentIsOutOfReachWhenTheIndexMustGrow` |
| `full-segment-table` | the project's own journal | Recovery in a full segment table depended on the order of two victims. | Both victims' records were split with the last segment that had room. | Once every victim has lacked room, they take their records back from one segment, which frees that. | `TwoVictimsAreSplit*` |
| `index-never-shrinks` | an earlier independent test | Deleted keys did not give their index's room back. | An index could only grow. | A rehash goes to any size. | `VersionsOutlastGrowthAndShrinking` |
| `full-after-delete` | the same | Puts were refused long after deletes had made room. | Only folding shows what deletes have freed, and it let records age first. | A full shard folds at once. | `DeletesMakeRoomAtOnce` |

One pause still grows with the data: see `failover-waits-for-growth.md`.
