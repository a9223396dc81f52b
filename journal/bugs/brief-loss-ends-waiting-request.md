# `brief-loss-ends-waiting-request`

**Found by** an earlier independent test.

**How it showed.** A get had waited 4 s for a home that it could not reach. A pause of 2 s then ended it as "lost", with its data intact.

**Cause.** The 3 s for which a loss must last were counted from the start of the request. The verdict also stuck to a request after the loss had passed.

**Fix.** They are counted from the first of an unbroken run of tries that find the data lost.

**Tests.** The story `AWaitingGetMeetsABriefLoss`, and the script, which can pass by chance.
