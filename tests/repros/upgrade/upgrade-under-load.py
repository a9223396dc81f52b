#!/usr/bin/env python3
# Marks: quiet
"""A cluster of 0.3.1 takes format 4 while games play, with a rollback and dead homes on the way.

No request fails or waits over 1 s, and every key, expiry and request id is kept. An old keeper and an old
gateway remain, and do no harm. See lib/roll.py.
"""

from functools import partial

from lib.byhand import ByHand
from lib.harness import isolate
from lib.roll import check_upgrade

isolate()
check_upgrade(partial(ByHand, servers=6, code="4+1"), prepare=lambda _: None, forgets=True)
