# `small-clock-error-outvotes-a-survivor`

**Found by** the simulator at `cf2d5732`, in seed 2000011208. Earlier releases have the same rule.

**How it showed.** One of three servers and a client had clocks that were 898 ms fast. A second server was marked as down. That client then found a key expired 873 ms before its time, and raised the horizon, so that everyone did.

**Cause.** If all living servers agree with the caller, the dead are left out, because any half of the servers has a right clock. But clocks agree to within 2 s, and the time was then still taken from most of those that were heard. The wrong server and the caller's casting vote outvoted the only right one.

**A wrong guess** was that a slow exchange had made a reading wide enough to fit the client's own clock. A log of the readings showed none wider than 300 ms.

**Fix.** Leaving out the dead no longer lowers the votes that a bound needs, except to all of those that were heard. So the two bounds enclose the right clock, and a key lives longer by at most the survivors' spread. If that is over 2 s, requests that need the time wait, as for any split.

**Test.** `SlightlyWrongMachine.OutvotesNoSurvivorByASmallError` fails without the fix for three to six servers, in both directions. With the fix alone, the seed runs the same until that client first uses the skewed time, and passes.
