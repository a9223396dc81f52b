# `earlier-write-runs-last` and `earlier-delete-runs-last`

**Found by** an independent test of the bindings.

**How it showed.** A game sent a delete of a new key and then an increment with a request id. After one crash or a drain both were acknowledged, and the key was gone: 8 of 480 stakes in one run.

**Cause.** The two writes shared one record, in which the delete found nothing. When later writes hid that record's fate, the client planned all of its requests again, because every write that it had *applied* had an id.
The increment was then a repeat, and the delete ran on top of it.

**Why a million simulated runs missed it.** The checker left repeated and unknown writes out of a client's order. It now orders those whose request id no other operation shares, and the simulator has a profile, `pipelines`, that sends such writes together.

**Fix.** Each request is marked as safe to run again or not. A refusal or a mark that precedes an applied write is not, and ends as unknown when the fate is hidden. The writes with ids go on and get definite answers.
Keeping the first plan's answers on finding the id would be wrong, because another client may have spent that id.

**Cost.** Such a delete ends as unknown, where it used to give a wrong answer.

**Tests.** The story `ARefusedDeletePrecedesAHiddenWrite`, the mutant `replan_refusals`, `Planted.ADeleteRunsAfterItsClientsRepeatedWrite`, and both scripts.
