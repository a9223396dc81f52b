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
