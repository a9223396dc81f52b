# `recovery-trusts-a-firewall`

**Found by** an independent test of the code's assumptions about the kernel.

**How it showed.** A firewall refused the connections of `recover-etcd` to the servers that had gone through a failover. It stored the view of the others, and an acknowledged put was lost.

**Cause.** A refused connection counted as a dead server, which can know nothing.

**Fix.** With [a quorum of voters](../quorum-of-voters.md), no keeper acts on such a view. But the command still stored it and reported success. It now goes on past
servers that refuse only if all the view's copies answer, or a quorum of its voters does, or with `--force`.

**Cost.** With most of a group dead, the recovery needs `--force`.

**Tests.** The story `AFirewallHidesAFailoverFromARecovery`, and `tests/repros/recovery-trusts-a-firewall.py`.
