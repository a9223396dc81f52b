# `fewer-homes-fill-the-cluster`

**Found by** a review of the checks in `edits-that-fill-the-cluster.md`.

**How it showed.** Six servers of 512 MiB with four homes were 90% full. After `tune --homes 1` every put was refused as full.

**Cause.** The number of homes decides which servers hold the copies, and so how many segments fit: 47 a shard with four homes there, and 37 with one. More homes can cost room too, on the smallest servers. `tune` checked nothing.

**Fix.** A change of `--homes` gets the same check of room as the other edits.

**Cost.** That change now reads the status first, and can be refused. Keepers that raise the number for many writers still make no check. In 35 shapes with four shards, their steps cost room in one, 5% on servers of 512 MiB.

**Test.** The script.
