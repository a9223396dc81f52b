# A transaction learns of other clocks from the horizon

## The problem

A transaction judges all its keys' expiries by one instant, so it must know how far any other client may have taken the time to be. It [allowed 3 ms](bugs/rivals-clock-splits-an-expiry.md) for that. A client can be further ahead in two ways. Its wall clock may be wrong and still fit its slow readings. Or its monotonic clock may have gained up to 150 ms since those readings.

The story `ARivalsClockIsFarAheadOfTwoKeysExpiry` puts a client about 70 ms ahead in the second way. It deleted one of two keys with the same expiry, and a snapshot then showed the other, in every seed.

The same margin guarded a get that passes a transaction which has missed its time to commit. In `AGetWhoseClockIsAheadMeetsACheckingTrade` the get returned the old value, and the owner then committed.

## The options

| option | result |
|---|---|
| Expire keys only by what the readings prove, and allow for the readings' whole width | It closes the first way, and not the second. Keys expire late on slow links. Not built. |
| A margin that covers the drift | Every transaction near an expiry waits for 300 ms, and none can test a value that lives for less. Not built. |
| Read the horizons in a round of their own, only near an expiry | "Near" is a bound on clocks again, and it adds a round trip. Not built. |
| Take the highest horizon for the client's own time | One server's horizon that is far ahead would expire keys everywhere. Not built. |
| Whoever expires a value raises the horizon first, and a transaction reads it behind each key | Chosen. It rests on no clock. |

## How it works

A get has always raised the horizon on all the shard's copies before it called a key expired. Now a write does so too, unless it is a plain put that leaves a value, and so does the keeper's reaper. A raise goes up to the client's present time, so it covers every key that has expired so far.

Each get and write of a transaction reads the home's horizon in the READ that already ends its message. The client keeps the highest. A transaction treats any expiry up to that as in doubt, and waits until its own clock has passed it.

A get that would pass a transaction raises the horizon past the time to commit, and then looks for a claim. The commit reads the horizon behind its claim.

The 3 ms remain, because writes of 0.4.0 raise no horizon. Beside those, the old limit holds.

## The cost

A write that finds its key newly expired takes three more round trips. The reaper takes two for each batch of keys. Transactions take none. None of this was timed.

## The tests

The two stories have the mutants `transaction_ignores_horizons`, `write_raises_no_horizon` and `missed_commit_by_the_clock`. `AKeeperRaisesTheHorizonBeforeItDeletes` has `reap_raises_no_horizon`, and looks only at the horizon. The mutant `rivals_clock_is_exact` is gone, since the horizon now covers its story.
