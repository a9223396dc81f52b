# `unknown-put-outlives-a-transaction`

**Found by** an independent test of the client libraries.

**How it showed.** After a stall of 200 ms, an unknown put was applied although its client's next transaction on the key had been answered.

**Cause.** A transaction first settles its client's abandoned records. But a request is answered at its deadline, and its record counted as abandoned only once the replies had come.

**Fix.** A transaction also settles a key whose write has outlived one of its requests. Listing the record at the deadline was rejected: the write's other requests would then have outbid their own record.

**Cost.** One look-up in memory for each key.

**Tests.** The story `ATransactionRefusesWhileAnUnknownPutAwaitsAReply` with the mutant `refusal_overtakes_row`, and the script.
