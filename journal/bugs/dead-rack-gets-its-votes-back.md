# A restart that `ok-to-stop` had cleared cost the quorum

**Found by** seed 87 of the profile `full`, after a change had drawn it anew.

**How it showed.** Four servers were in three racks, and one rack was dead. `ok-to-stop` cleared a server, and its restart stranded the shard. No answer was wrong.

**Wrong guess.** Status seemed to overlook the former voters. Heeding those changed nothing.

**Cause.** Status judged by the voters of the moment, which were the three live servers. A new keeper then could not rule out that the dead server was up, and gave its rack its votes back. Without the cleared server, the rest had less than half.

**Fix.** Status also judges by the voters that such a keeper would elect.

**Test.** The story `ARackIsDarkAndMayGetItsVotesBack`, with the mutant `dead_rack_never_votes`.
