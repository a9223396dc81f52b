# `live-archivers-drop-is-noted-too-soon`

**Found by** an independent test of the operator's tools.

**How it showed.** An archiver was dropped while it ran, and was later listed again. Its old copy passed for the latest.

**Cause.** It got a few batches after the time of the drop had been noted.

**Fix.** Once any archiver has been dropped, adding one notes the time again.

**Cost.** If no archiver has written since such a change, the restore needs `--allow-older`.

**Test.** The script, which failed for its finder before the fix.
