# `mutants-got-200-seeds`

**Found by** a review of the tests. A mutant's story had been given up to 200 seeds in place of 10.

**Cause.** The fold of `AFoldThatIsShortOfTimeSendsNoBurst` was so short that it ended just in time at the least rate. So none of its first 30 seeds caught `burst_at_the_deadline`.

**Fix.** That fold has 3,000 records in place of 2,200, and the story's limit is still 80 ms. Without the rule a put waits over 460 ms in each of nine seeds, and with it at most 64 ms in 60. Every mutant gets 10 seeds again.

Other stories had come to need the 200 too. `forget_own_address` was caught in 4 seeds of 30, and a new story with a full group catches it in all 30. The story of a crowd's snapshots tossed a coin for its writer, and is now one story for each side.
About fifteen more catch their mutants in only a third to two thirds of their seeds, so a change to the code can still lose one by chance. Such a story needs a sharper race, and no more seeds.
