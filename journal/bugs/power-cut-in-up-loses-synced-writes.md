# `power-cut-in-up-loses-synced-writes`

**Found by** an independent test of the archive.

**How it showed.** A game saved and synced in the last moments of a second `tessera up --archive`. After a power cut, the third brought back the values from before.

**Cause.** Syncs succeed once the archivers have a line of the new cluster. `up` heard of that later, and only then moved the link `current`.

**Fix.** A link `next` names the new cluster before archiving begins. Whichever `up` finds a line there makes it the current one. Moving `current` first would lose every key to a cut before the first line.

**Cost.** One more sync of a folder.

**Tests.** `Sync.OutlastsAnUpThatWasCutShort`, and the script.
