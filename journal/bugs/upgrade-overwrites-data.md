# `upgrade-overwrites-data`

**Found by** an independent test of backups and upgrades.

**How it showed.** The changelog of 0.1.0 said that earlier builds need no change. Its keepers overwrote the data of a cluster of commit `310909f`.

**Cause.** Commit `5258c7e` moved the extent table and left the format's number at 1. A new keeper read a table of zeros, and took extents that held data for free ones.

**Fix.** The wire and the memory now have number 2, so every earlier build is refused at the greeting, before any verb. Values in etcd are signed, so a new keeper cannot read an old cluster's
spec, and does not count as running. Both refusals name the changelog's steps. `tests/format/format-2.hex` pins the layout, so it cannot change unnoticed again.

The programs of 0.1.0 cannot name those steps: they close at the greeting, and say only "not a memory server of this wire version". The changelog quotes that.

**Cost.** An upgrade goes through a backup, with the applications stopped.

**Tests.** `tests/repros/upgrade-overwrites-data.py`. `tests/repros/upgrade-from-first-release.py` tries the old manual's rolling upgrade on a loaded cluster of 0.1.0, then follows the changelog, and
compares every key and expiry.

That script once failed on a busy machine, because the old `ok-to-stop` still said yes 3 s after its keepers were killed. etcd lists a dead keeper for up to 2.5 s, and longer when it is starved. The script now waits
until those keepers' leases are gone, so a yes can only rest on the new keepers. `rolling-upgrade-from-last-release.py` runs 0.3.0 beside this build.
