# `narrow-segment-stops-writes`

**Found by** a review. With three servers of 1 GiB at 2+1 and one of them dead, a few values of 4 MiB stopped the writes of their shards.

**Cause.** Segments are narrower while servers are out, and such a value fitted none. It stayed in the log, which filled.

**Fix.** `plan_geometry` makes extents large enough for the largest record in the narrowest segment, where the servers can afford that. Elsewhere only the chunk with such a record is put off, and folding goes on around it.

**Cost.** On servers too small for those extents, further values of that size wait until a server returns.

**Tests.** The stories `AValueIsTooLargeForANarrowSegment` and `ValuesThatCannotBeFoldedKeepComing`, and the script.
