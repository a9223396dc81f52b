# `several-keys-escape-buffer-memory`

**Found by** an independent test of the gateway.

**How it showed.** 2,000 connections each sent one `MSET` of 128 tiny values. The gateway took over 700 MiB, where it may take 381.

**Cause.** The library charged a transaction's steps to nobody.

**Fix.** The gateway needed no change. The script passes since the library holds transactions to its limits on requests in flight, and writes weigh their values first.

**Cost.** In that burst, about 600 of the commands end OK within the timeout, where 1,780 did key by key.

**Tests.** The script.

**It came back** with the rule for closed connections, under which more of those transactions get under way: 438 MiB in one run of CI, and 293 to 386 in four more. Which allocation grew was not traced.
A write that runs whole is now charged 5 KiB for each key, which is what 515 at once took, and is refused as short of memory beyond the budget. A charge of 2 KiB still gave up to 382 MiB.
