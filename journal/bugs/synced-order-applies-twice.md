# `synced-order-applies-twice`

**Found by** an independent test of the archive.

**How it showed.** A purchase with a request id first checked a key that was not archived. After a power cut, 20 of 20 synced purchases applied again.

**Cause.** The first key remembers the id. The rule that a transaction is archived whole left out the keys that it only reads.

**Fix.** `Transaction::check_archiving` is the one place of that rule, and now includes the anchor. Such a purchase is refused as invalid, with a message that says to put an archived key first, and then works. A repeat of one that was applied earlier still ends as `repeated`.

**What was not built.** Moving the id to an archived key would have needed no change of the program. But a repeat is promised to need only the same first key, and a client of the last release looks only there, so a purchase could then apply twice with no fault.
Storing it in both keys needs every client that ends another's lock to store it too, which is a new format.

**Cost.** A program with that order of steps must change it.

**Tests.** The script, and the story `AnArchivedPurchaseChecksAnotherKey`.
