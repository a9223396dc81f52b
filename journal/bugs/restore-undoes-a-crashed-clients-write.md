# `restore-undoes-a-crashed-clients-write`

[How it showed](restore-goes-unnoticed.md), and [its fix](../stamps-are-leases.md).
