# `get-passes-a-held-up-commit`

**Found by** reading, and then shown in the simulator.

**How it showed.** A transaction tested a value, and its commit's publish was on its way until that value had expired. With no keeper, a get then gave another of its keys' old value, and the commit landed afterwards. So the transaction took effect after the expiry of a value on which it rested.

**Cause.** A get ends an intent that is over 3 s old before it answers, for that very reason. But that takes a write, so the get skipped the rule while its shards took none.

**Fix.** Such a get now waits if the anchor's slot is claimed. A commit claims before it logs, and begins nothing after its deadline. So without a claim, the transaction either never commits or is still well before the expiry. The claim comes from the same look as the fate, since the commit could land between two.

To wait for every old intent would have been simpler, but any client that died in a transaction would then stop gets for as long as no keeper runs.

**Cost.** With no keeper, a get waits for any transaction that stopped between the claim and the publish of its commit, once that is 3 s old. Before, it did so only for those that check versions or test brief values. A plain writer that dies on the anchor with a claim has the same effect.

**Test.** The story `ACommitIsHeldUpPastAnExpiryWithNoKeeper`, with the mutant `get_passes_an_old_commit`.
