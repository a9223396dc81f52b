# Set-ups of scripts that depended on chance

The first two were found by running those of CI's scripts that send signals with 150 ms of delay after each signal, and the third by reading. The soak found the others. No verdict's check or limit was changed.

| script | cause | change |
|---|---|---|
| `lone-config-never-starts-cold` | It waited for two archivers' lines to differ. Each draws one a second, so they can stay in step. | One is killed first, and the script waits for the other's next line. It still fails on `285443c9`. |
| `two-winners-of-set-nx` | The whole set-up had to fit in the 0.6 s before the lock's expiry. | The expiry and the stall are 5 s, and the stalled gateway's timeout is longer still. All ten locks still have two winners on `7f6d071`. |
| `exec-sent-again-loses-watch` | The keepers might still run when the home was killed. That was never seen. | It waits until their threads have stopped. |
| `commit-after-a-key-was-emptied` | A server that shares the game's core answers within a poll, so one poll could finish a trade. | The servers stand still during each poll. Seven or eight trades are now open, where none to two were. It still fails on `285443c9`. |
| `orphaned-write-forgets-its-id`, `replayed-write-forgets-its-id` | The order once ended at once, probably because the standby served it between the signal and its stop. | They wait until its threads have stopped. |
| `deletes-fill-the-cluster` | Its load gave up after 2 s without progress, three times. That run did not record the status. | It loads once, with the 10 s that other set-ups have. |

The two scripts about request ids still give the order 0.3 s to reach the home. With a search of the home's memory in place of that, the shard did not come back in four runs of four. The search probably kept the standby paused for over 2 s, which [ends the watch](bugs/unwatched-crash-waits.md).

**Every script that starts a gateway** could find its port taken, as one of these runs did. The harness had the kernel choose a port, and let it go again. The gateway's own test of `sock_diag` draws from the same ports, and is the likely taker. The harness now chooses a port below that range.

`backup-replaces-new-file` is unchanged. It has about 0.7 s to stop a backup that it has seen begin.
