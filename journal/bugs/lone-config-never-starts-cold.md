# `lone-config-never-starts-cold`

**Found by** an independent test of the archive.

**How it showed.** With `--config` on only one of two archivers, the cluster was not loaded, and neither said why.

**Cause.** Only the archiver whose own line was the latest would act.

**Fix.** Any archiver with `--config` acts, since all of them read the best of all copies. The one whose edit of the spec accepts the loss goes on.

**Cost.** An archiver with an empty disk may win, and then reads everything over the network.

**Tests.** The script.
