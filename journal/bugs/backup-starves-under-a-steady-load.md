# `backup-starves-under-a-steady-load`

**Found by** an independent test of the system's limits.

**How it showed.** With a keeper's link a little over half used, a backup copied no key, and gave up after 35 s.

**Cause.** A base was scanned only while under 2 MiB was queued, and that was asked just after each pass had queued more.

**Fix.** A base [gets a share](../a-bases-share.md) as large as each pass, and the stream goes on while a long fold ends.

**Tests.** The script, and the story `ABaseMeetsASteadyLoad`.
