# `runbook-steps`

**Found by** an earlier independent test, which followed the runbook as it was written. The steps had been written apart from the faults that they were for.

| what was wrong | now |
|---|---|
| It left out `add-server` for a replacement at a new address. | That is step 2 of `TesseraDataUnreadable`, with the rack and the group. |
| It had no steps for a cold start on new addresses. | "After a power cut" in `docs/backup.md` has them. |
| It started a keeper without `--metrics`, so the alert went on firing. | The command has the flag. |
| It limited the pace of a rebuild that it meant to speed up. | It lifts the limit. |

Only the first has a test, which is the script `add-server-waits-for-lost-shard`.
# `runbook-steps`

**Found by** an earlier independent test, which followed the runbook. It left out `add-server` after a loss and a cold start on new addresses. It started a keeper without `--metrics`,
which the alerts need. And it said to raise `--rebuild-mib-per-s`, although the default of 0 is no limit, so that slowed the rebuild.

**Fix.** The runbook now has those steps, and says to lift the limit.

**Test.** `Admin.TheRunbookBringsBackWhatTwoDeadServersHeld` runs the steps after a loss. Nothing tests the text of the others.
