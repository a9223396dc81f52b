# `group-goes-back-with-no-keeper`

[How it showed](bug-restore-goes-unnoticed.md), and [its fix](stamps-are-leases.md).
