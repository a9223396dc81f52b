# `mutants-take-two-rules`

**Found by** a review of changed tests.

**How it showed.** The mutants `no_quorum` and `no_former_voters` also took out a keeper's doubt of its view. So nothing showed that their own rules were needed.

**Cause.** In their story the smaller side of a partition lacks the home. Its keeper then doubts its view, which stops it with or without a quorum.

**Fix.** Each takes out one rule again. In the new story `TheLargerSideGivesUpTheCopiesOnTheSmaller` that side has all the copies, and so no doubt. Under either mutant it makes itself the voters, and serves after its copies have been given up.
The old story is unchanged. It was seen to catch neither mutant alone, and the new one to catch both.
