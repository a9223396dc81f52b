# `resize-on-an-overloaded-server`

**Found by** the simulator. The case that showed it is mended, and it stays **open** for an index that really must grow then.

**How it showed.** If an index was resized just as its server's overload began, an accepted request reached the story's deadline of 4 s, in about three seeds of ten.

**Cause.** Those resizes were needless. A keeper guessed the new keys in the log from its last folds, so the first overwrites after a load passed for inserts. The index grew, and then shrank again.

**Fix.** Keys in the log have their slots already. So before that guess starts a growth or slows any insert, the keeper reads a sample of the index, and believes no more than it allows.

**Cost.** That is one READ of up to 128 KiB before a growth. An index that is skewed by placed keys still goes by the guess.

**What remains.** On an overloaded server each of the keeper's round trips takes 100 to 250 ms, so a rehash pauses the shard for 1 to 1.8 s. Puts that have already waited a second or two for the log then start again, among all that were accepted meanwhile.
They pass a deadline of 4 s in about one seed of ten, and at the last count in 2 of 30.

**Tried, and taken out.** None of these ended the failures, alone or together. Each trial had about 20 seeds.

- The longer queue after a pause was allowed only after a real loss.
- Clients that had only a share of the server held its queue to 30 ms during a planned pause, so that the keeper went first.
- Such clients accepted a sixteenth of a burst of writes. A crude form of all three failed no request in 18 seeds and one in 21. Limited to the shards concerned, it failed in two seeds of 21.
- A write was refused once another had waited 500 ms for chunks that kept coming.

**Tests.** `OverwritesAfterALoadGrowNoIndex` fails without the fix. `OneServerIsOfferedFarMoreThanItCanTake` passes, and no longer repeats its load with a narrower link. `AnIndexGrowsOnAnOverloadedServer` is expected to fail.
