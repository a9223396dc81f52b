# A damaged slot waits for room that a loss has taken

**Open.** An independent test of the fix in `bug-flip-in-a-full-cluster.md` found it, and `tests/repros/flip-after-a-crash-finds-no-room.py` shows it.

**How it shows.** A cluster is 95% full, loses a server, and is overwritten until status says that it can lose no other. A bit then flips in a live slot. The key stays unavailable, and a scrub still exits with 0.

**Cause.** The repair of a live slot needs a new standby, as a failover does, and blocks have taken the room that was kept for one.

**Not tried.** While a slot is damaged no CAS can change it. So a keeper could swap back a word that its record confirms, with no new copy. That would cover up to two flipped bits.

The script has passed twice since folding learned to make room when it finds none. That change was not aimed at this bug, and a repair still needs a new copy, so it stays listed.
