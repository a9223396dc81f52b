# `TesseraMemoryHigh` came after `TesseraFull`

**Found by** a review of the documents against each other.

**How it showed.** The runbook says to act on this alert before puts are refused. A cluster that took its last quarter within ten minutes was full first.

**Cause.** The rule waited for ten minutes, although the live bytes have no spikes to wait out.

**Fix.** It waits for 20 s, as most others do.

**Test.** The last case of `tests/cli/alerts_test.yml`.
