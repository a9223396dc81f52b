# `flip-and-a-firewall-lose-keys`

**Found by** an independent test of the core.

**How it showed.** Flipped bits in one server, and a REJECT of another for 3 s, lost the damaged keys for good.

**Cause.** The rebuild took the refusal for a death, and replaced the only block that could have repaired the damage.

**Fix.** See [`firewall-fakes-a-death`](firewall-fakes-a-death.md).

**Cost.** Such a segment is rebuilt only once the server has returned, restarted or been drained.

**Test.** The bug's script, and the story `ARebuildMeetsDamageWhileAFirewallHidesAServer`.
