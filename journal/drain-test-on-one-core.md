# The test of a drain on a crowded core

`Membership.DrainingAndRemovingTheHomeNeverLowersProtection` failed in 2 of 28 runs when four clusters shared one core, and in none of over 100 on two or three cores. In both, the keepers logged only planned changes.
Each kind of failure was repeated with a traced client, on one core of a machine whose load average was 70 to 130. Neither the test nor the system was changed.

**Gets that were unavailable.** The last check opens a client and reads 30,000 keys in one call, which takes 0.2 to 1.1 s of processor. When that client got 2 to 3% of a core, the call took 11 to 38 s, and thousands of its gets
reached their deadline of 10 s. In the trace that was read, it had every view, no get waited for a route, and no connection failed meanwhile. It was reading replies throughout. A new client has seen no slow get, so it accepts 16,384 at once.
The known issue `overload-collapse` has the same symptom.

**A put that ended as unknown.** It was caught once. The put had logged its record in epoch 5, and was 4 s old when its client looked again, in epoch 7, whose planned move had replayed the log. Rivals had moved the slot four versions on,
and the put could no longer show that [its number was its own](bugs/replaced-put-misstates-its-record.md). Unknown is then the only true answer, and the manual names that case.

The two original runs had no trace, so that they had these causes is an inference from equal symptoms.
