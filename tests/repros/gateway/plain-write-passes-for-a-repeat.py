#!/usr/bin/env python3
"""WAITAOF confirms no lost DEL, although another caller on its connection deletes the same key.

Two callers each redeem one coupon with DEL, whose count of 1 is the claim. A power cut undoes the first, and
a third caller's WAITAOF gets the error. The second DEL passes for the repeat of the first, so both callers
have the coupon, and both are confirmed. In the control the second has another coupon.
"""

from lib.harness import CONTROL, isolate, verdict
from lib.lost_claim import claim_after_a_lost_claim

isolate()

second, confirmed = claim_after_a_lost_claim("DEL", winners_reply=1, same_coupon=not CONTROL)
verdict(confirmed == 0, f"{confirmed} of 2 claims were confirmed, and the second got {second}")
