# `two-slow-servers-hide-each-other`

**Found by** an independent test of the keeper.

**How it showed.** With the first two of eight servers behind slow links, neither was ever reported or drained. With the last two, both were.

**Cause.** A server counts as slow only if another is eight times as fast, and that other was always the first one in the spec.

**Fix.** It is now the median of the others, by their last measurement, without those that are being drained. The quickest would not do: it can be on the keeper's own machine, and a keeper with a slow link would then drain all the rest.

**Cost.** If more than half of the servers are slow, none is reported.

**Tests.** The story `TheFirstTwoServersAreSlow`, and the script.
