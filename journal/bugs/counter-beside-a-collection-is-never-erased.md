# A counter beside a collection is never erased

**Found by** an independent test. It is open.

**How it showed.** Every erase ends as unknown while a collection has the name of one of its parts.

**Cause,** from reading. `Counters::erase` updates each part as a string, which is invalid on a collection.

**Test.** The script, which is expected to fail.
