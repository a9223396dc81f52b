# restart-tears-mset

**Found by.** An independent test of the gateway.

**How it showed.** SIGTERM stopped an `MSET`, a `DEL` or a `FLUSHALL` of 10,000 keys half-way.

**Cause.** A stop refused every further request to the store, also those for the remaining keys of a command. The workers also gave up a second after
the timeout.

**Fix.** A stop refuses commands, and not requests. The workers wait until their connections have ended. `KEYS` and `DBSIZE` change nothing, and end
early.

**Cost.** A stop waits for a `FLUSHALL`, however long that takes. A second signal, or systemd's limit, still cuts it short.

**Test.** `Stopping.AnswersWhatIsInFlightAndRefusesTheRest`, `Stopping.FinishesAFlush` and `tests/repros/restart-tears-mset.py`.
