# `runbook-steps`

**Found by** an earlier independent test, which followed the runbook as it was written. The steps had been written apart from the faults that they were for.

| what was wrong | now |
|---|---|
| It left out `add-server` for a replacement at a new address. | That is step 2 of `TesseraDataUnreadable`, with the rack and the group. |
| It had no steps for a cold start on new addresses. | "After a power cut" in `docs/backup.md` has them. |
| It started a keeper without `--metrics`, so the alert went on firing. | The command has the flag. |
| It limited the pace of a rebuild that it meant to speed up. | It lifts the limit. |

Only the first has a test, which is the script `add-server-waits-for-lost-shard`.
