# `runbook-steps`

**Found by** an earlier independent test, which followed the runbook as it was written. The steps had been written apart from the faults that they were for. The script that now runs them found the last row.

| what was wrong | now |
|---|---|
| It left out `add-server` for a replacement at a new address. | That is step 2 of `TesseraDataUnreadable`, with the rack and the group. |
| It had no steps for a cold start on new addresses. | "After a power cut" in `docs/backup.md` has them. |
| It started a keeper without `--metrics`, so the alert went on firing. | The command has the flag. |
| It limited the pace of a rebuild that it meant to speed up. | It lifts the limit. |
| After a power cut that took etcd too, `create` with a file that had the old `cluster_id` made a cluster and then failed, since the file rules that cluster out. | `create` refuses such a file before it changes anything, and the steps say to take the id out. |

**Tests.** The script runs the steps of ten cases, `Admin.TheRunbookBringsBackWhatTwoDeadServersHeld` those after a loss, and `benchmarks/alerts.py` those of eight faults beside a Prometheus.
