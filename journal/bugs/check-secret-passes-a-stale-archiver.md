# `check-secret-passes-a-stale-archiver`

**Found by** an independent test of the operator's tools.

**How it showed.** A machine got only step 1 of a change of secret, and `check-secret` passed steps 2 and 3. Its server still admitted the old secret, and its archivers could not start the cluster cold.

**Cause.** The command asked only whether each peer admits the file's secrets, and not in which order it has them, or whether it has more.

**Fix.** A welcome says how many secrets its sender admits, and which one the peer has proved. Those two bytes were zeros behind the release's text, so older programs ignore them. A digest of the secrets would not fit, and would say no more. The command names the servers that are too old to say.

**Tests.** The script, and `Secret.ACheckNamesThoseThatAreAStepBehind`.
