# `split-sends-freed-receipts`

**Found by** seed 94012242 at `1b1f6bc5`, whose run changed with `--trace`.

**How it showed.** With no fault, the first worker of a split's child took three servers for restored from a snapshot.

**Cause.** `leave_first_receipts` freed each server's table before the round that had borrowed it was sent.

**Fix.** The tables last until the round has ended. That costs nothing.

**Test.** It has none of its own.
