# `several-keys-escape-buffer-memory`

**Found by** an independent test of the gateway.

**How it showed.** 2,000 connections each sent one `MSET` of 128 tiny values. The gateway took over 700 MiB, where it may take 381.

**Cause.** The library charged a transaction's steps to nobody.

**Fix.** The gateway needed no change. The script passes since the library holds transactions to its limits on requests in flight, and writes weigh their values first.

**Cost.** In that burst, about 600 of the commands end OK within the timeout, where 1,780 did key by key.

**Tests.** The script.
