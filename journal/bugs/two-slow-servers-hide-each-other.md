# `two-slow-servers-hide-each-other`

**Found by** an independent test of the keeper.

**How it showed.** With the first two of eight servers behind slow links, neither was ever reported or drained. With the last two, both were.

**Cause.** A server counts as slow only if another is eight times as fast, and that other was always the first one in the spec.

**Fix.** It is now the median of the others, by their last measurement, without those that are being drained. The quickest would not do: it can be on the keeper's own machine, and a keeper with a slow link would then drain all the rest.

**Cost.** If more than half of the servers are slow, none is reported.

**How long it takes.** An independent test once saw the second server found only after 24 s. On an idle cluster it took 20 s in one run, and under load 8 and 10 s. A link of 40 Mbit/s that is idle delays no probe, so its server waits for its turn. One server has its turn in each round,
and a round lasts longer while it measures a slow one again. A link that lags is measured in the next round. No request failed under load, and the longest waited 7.8 s, so this was left as it is.

**Tests.** The story `TheFirstTwoServersAreSlow`, and the script.
