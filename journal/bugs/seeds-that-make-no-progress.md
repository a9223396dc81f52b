# `seeds-that-make-no-progress`

**Found by** the simulator at `1b1f6bc5`, where `tessera-sim --seeds N --trace 2` shows each. All are open. No fix has been tried, and none has a story.

| seed | how it showed | what is known of its cause |
|---|---|---|
| 94024299 | The cluster never becomes whole. | With an `m` of 1, one member restarts empty, and the home does so 0.6 s later. A third server is listed as down. The view still names the first one's old life, although the simulator had called the cluster whole. The shard then waits for the operator, since most of its servers have restarted. The simulator may have allowed the second crash too early. |
| 94042430 | The cluster never becomes whole. | With an `m` of 2, a second standby restarts empty while the failover for the first is only a draft. The shard then waits for the operator in the same way. Its voters were not counted. |
| 94025719 | A commit ends as unknown a second after the faults have stopped. | A planned move replays the log during the commit, and later writes hide its fate. The simulator excuses that only with the message of `kFateHidden`, and this commit has another. Why the commit's fence did not decide it is not traced. |
| 94034492 | One simulated second takes over 30 s of the processor. | It has 16 shards, 48 clients and a fold age of 10 ms. After the faults a keeper cleans segments in quick succession. Whether that ever ends is not known. |
| 94059992 | A loss is never settled. | It is not traced. |
