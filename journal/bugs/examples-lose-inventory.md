# examples-lose-inventory

**Found by.** An independent test of the bindings.

**How it showed.** A space in an item's name or a trade's id made the examples destroy items.

**Cause.** Names were written unescaped, and the parser stopped silently at the first word that was no number. The next write stored only what it had
read.

**Fix.** The examples refuse a name that an inventory cannot hold, and an empty order id. They write no value that they could not parse whole.

**Cost.** None that was measured.

**Test.** `Examples.WhatAnInventoryCannotHoldIsRefusedAndDestroysNothing`. `tests/repros/examples-lose-inventory.py` fails on `7f6d071` and passes
now.
