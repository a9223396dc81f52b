# `first-clocks-outvote-the-rest`

**Found by** an independent test of the core.

**How it showed.** One of three machines, each with two servers, was ten minutes ahead, or two of five were. Some right servers answered a new client 0.25 s late. Its one get then made 20 of 20 live keys absent for everybody.

**Cause.** The median was of the servers that had answered so far, with a vote for each process. A request needs only a quorum, and most of a quorum can be a quarter of the servers.

**Fix.** The servers of a machine share one vote. The clock is told which voters to expect, and counts each silent one against every claim. So it has a time that most machines have reached, by which keys expire, and one that most
have not passed, from which lifetimes start. While most are right, the true time lies between the two, whoever has answered. Where they differ, a client that has never had a majority waits up to 500 ms for the rest.

**Cost.** Nothing while the clocks agree. Otherwise a new client may wait that once. If the right servers stay silent for longer, keys can expire late for it, and never early.

**Tests.** The story `TheWrongClocksAnswerFirst` with the mutant `first_clocks_decide`, `WrongMachine.HasOneVoteForAllItsServers`, and the script.
