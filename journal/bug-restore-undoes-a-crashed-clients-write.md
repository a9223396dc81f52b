# `restore-undoes-a-crashed-clients-write`

[How it showed](bug-restore-goes-unnoticed.md), and [its fix](stamps-are-leases.md).
