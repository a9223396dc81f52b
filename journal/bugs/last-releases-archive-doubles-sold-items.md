# `last-releases-archive-doubles-sold-items`

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was upgraded from 0.4.0, and lost its power and etcd. After the backup and the archive, all 50 swords of synced trades had two owners.

**Cause.** A base of 0.4.0 has only a hash of its prefixes. With nothing to compare it to, the restore took the archive to have no prefix whole, and so deleted none of the backup's keys.

**Fix.** `LabelGuesser` searches the known prefixes and the starts of the archive's keys for a choice with that hash. If it finds none, and there is a backup, the restore refuses.

**Cost.** One more reading of such files. An operator with unusual prefixes must list them first.

**Test.** The script, which failed for its finder before the fix, and `LabelGuesser.FindsPrefixesAmongItsGuessesAndTheStartsOfKeys`.
