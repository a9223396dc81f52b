# What the shelved features needed

Changing the secret, `tessera top`, the containers, the socket from systemd, the delete by prefix and `create --keys` were written before `a194c43f`, and backed out with it. A review picked each onto `209b6c9d`.
Nearly all applied with no conflict, and that was the danger: the rules that had been added since did not cover them.

## The delete by prefix

| fault | how it was known | what was done |
|---|---|---|
| It never ended on archived keys. A write's loss mark and a page's successor share the field `cursor` of a result, and the mark overwrote the page's. | Measured: 4,879 of 5,000 keys were left after 30 s. | The first fix kept the mark off that one request. Now the two have fields of their own inside the client, and one function fills the public field. Its first form took every request with a page for a scan, but a transaction has one too, so `WAITAOF` confirmed a lost `MSET` until the gateway's table of commands showed it. A second public field was not added, since it would change the size of a result, and so break compiled programs. |
| A page started up to 1,024 deletes, and counted as one request. | Read, and then shown by `APageOfADeleteByPrefixCountsAsItsDeletes`. | It counts as its deletes. Counting only from the end of its scan would not do, because a caller can submit any number of pages before the first has been read. |
| A page was admitted by the shard of its prefix's hash, which has nothing to do with it. Scans had the same fault. | Read. | Both go by the shard of their cursor. |
| In Python, a page that was cancelled or interrupted deleted the keys that the same client put next. The package ordered later requests by the request's key, which here is the prefix. | An independent test: 18 of 80 rounds. | The package asks whether a write may change a key, which for a page is any key of its prefix. Ordering in the library was weighed: sparing the keys that are used meanwhile makes a page fail beside a mere get, and only the package knows of a cancellation. |
| It dropped the tags in a counter's parts, so an unknown addition was counted again. | An independent test: 20 of 20. | A key that is named like a part goes through the counter's own erase. |
| A whole delete passed on the failure of a later page as "not applied". | An independent test: 493 of 1,000 keys were gone. | It is unknown once it has deleted a key. |

Each delete is an ordinary write, so the rules on failovers, unknown outcomes, intents, full shards and the archive are those of any delete. The page is found by an ordinary scan, which answers "lost" where a scan would.
It takes no request id, because a repeat is harmless unless the keys have been created again, and then the caller means to delete those too. It has no order with its client's other requests in flight, as a scan has none.

## `create --keys`

It sets the size below which no index shrinks. On six servers of 256 MiB, `--keys 12000000` was accepted, and left 16 MB of 749 usable for good.

| option | verdict |
|---|---|
| Refuse an index for more keys than the room beside it could store, even with empty values. | Chosen. It is one more condition in the check that `create` already makes, whose error names the memory that would do. |
| Let the floor lapse. | Not built. The first size also decides the number of homes and the berths, and keepers of the last release read it. A number of awaited keys in the tuning would be the better form, since a running cluster could take it too. |

So a number that fits, for keys that never come, still wastes its index.
