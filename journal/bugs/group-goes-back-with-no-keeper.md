# `group-goes-back-with-no-keeper`

[How it showed](restore-goes-unnoticed.md), and [its fix](../stamps-are-leases.md).
