# `new-prefix-tears-a-synced-trade`

**Found by** an independent test of the archive.

**How it showed.** While a prefix was being added, a purchase on an old and a new prefix was synced, and a power cut kept half of it.

**Cause.** Keepers hear of a change at different times. The client judged all keys by its view of the anchor's shard, however old. And the archiver drew lines through streams of different prefixes, so a sync could end while another shard did not yet send its half.

**Fix.** A line joins only streams of the same prefixes, so a sync under the new ones waits for every shard's new base. Before its commit, a client fetches any view that a home has shown it, and judges each key by its own shard.
The client's part alone would not do: a trade on two keys from before the change can be synced after it.

**Cost.** A commit waits about a millisecond when one of its shards has a new view.

**Tests.** The script, and the stories `OneKeeperHearsOfAPrefixLate` and `ATraderHasNotHeardOfThePrefixes`, with the mutants `line_mixes_prefixes` and `prefixes_of_an_old_view`.
