# `report-misses-standbys-chunks`

**Found by** a review.

**How it showed.** A shard's report showed an empty log while a standby had a frame that a failover would replay.

**Cause.** The report counted only the home's chunks.

**Fix.** It counts those of the fullest copy.

**Cost.** None.

**Test.** The story `AChunkStaysOpenOnTheStandbyAlone`, with the mutant `report_ignores_standbys`.
