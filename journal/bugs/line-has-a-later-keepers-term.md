# `line-has-a-later-keepers-term`

**Found by** a review.

**How it showed.** Only in a unit test: a line had the passes of one keeper and the term of the next.

**Cause.** A shard's term came from its last batch, but its passes were dropped only at the new keeper's first vouched pass. If the old keeper's clock had been ahead, such a line would hide from a restore that its copy was behind.

**Fix.** The passes are dropped when the term changes.

**Cost.** None is known, since that first pass dropped them anyway.

**Test.** `Horizon.GivesNoPassTheTermOfALaterKeeper`.
