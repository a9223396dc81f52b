# `chunk-stays-open-after-its-close`

**Found by** a review.

**How it showed.** A writer announced its chunk's fill between a keeper's reading of the table and its cut. The keeper then took the entry for closed and without a fill, while the server had it as open and with one. No loss or wrong answer was seen.

**Cause.** `close_chunks` did not notice that its CAS had failed, if the entry still had the same nonce.

**Fix.** It closes such an entry again, from the word that it found. The owner has been cut by then, so the word cannot gain another flag.

**Cost.** One more round trip when that race happens.

**Test.** `Jobs.AChunkIsClosedAlthoughItsOwnerHasAnnouncedAFillSinceTheReading` failed before the fix.
