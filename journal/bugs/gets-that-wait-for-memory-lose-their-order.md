# gets-that-wait-for-memory-lose-their-order

**Found by.** CI.

**How it showed.** `GatewayOnCluster.StaysWithinItsMemoryWhenReadersTurnFromSmallValuesToTheLargest` failed in 8 of 94 runs on two crowded cores. Eight connections each pipelined 100 `GET`s
of 4 MiB, and all 800 got `UNAVAILABLE` from a healthy cluster.

**Cause.** Gets joined a client's line for memory in the order in which their homes answered. The client woke 64 at a time, of which eight fitted, and the others went to the back. So the oldest get could wait
behind hundreds of later ones until its deadline. The gateway can use no later answer of a connection before the first, so it dropped all that it had fetched.

**Fix.** The line is served from its oldest get, and no more are woken than fit.

**Cost.** An operation is 16 bytes larger, and the line is sorted when a get has joined it out of turn. The reads further back in such pipelines still time out if the gateway cannot fetch all the values in time.
One client that was offered 3,000 gets of 4 MB a second, several times what it could fetch, answered a fifth fewer than before. That is the mean of six runs on a busy machine, which ranged from 36% fewer to 21% more.

**Test.** `Limits.GetsThatWaitForMemoryKeepTheirOrder`, and the test above, which is unchanged and then passed 121 runs on those cores.

## It came back

The test still got no value in 4 of 18 runs, with six copies on two cores.

**A wrong guess.** Equal gets share a fetch, and the gateway copied each answer into a reply before it found that there was no room, so the thread seemed to be busy with copies. But pipelined reads ask for a version and are never merged.
Leaving out the copy still helped: a starved thread got through about 100 answers in a timeout, where it took 40.

**Cause.** A woken get looked its key up again before it took its room, and each poll meanwhile saw that room free and woke more. A gateway polls often, so soon the whole line was awake, and the quickest home won again. The test of the first fix had one key, and slept in its polls.

**Fix.** A get that has waited takes its room before it looks up. It gives it back if that try fails.

**Test.** `Limits.GetsThatWaitForMemoryKeepTheirOrderAcrossHomes`, which failed in two of four runs without the fix.

The gateway's test has since passed 24 runs of 24 with four copies on three cores, where it had failed three.
