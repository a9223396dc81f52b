# killed-client-fails-equal-writes

**It is open.** It is what the fix of [killed-counter-game-fails-all-others](killed-counter-game-fails-all-others.md) leaves.

**Found by.** That bug's script.

**How it shows.** A client whose connection was never idle is killed. The next 32 equal writes of others, and one for each that it had in flight, get
`UNKNOWN` and are not applied. No answer is wrong.

**Cause.** A client that is killed closes like one whose long pipeline has reached its deadline. That one sends the whole pipeline again, and its first
write looks like anyone's.

**What was rejected.** Comparing the following bytes from the first write on would hold each lone equal write for 100 ms, or else apply a resend twice
that arrives in small pieces. Forgetting the writes whose replies were read before later commands came is unsafe behind a proxy, which reads while its client
is still sending. Each would trade a true error for a wrong answer, so neither was built.

**Test.** `tests/repros/killed-client-fails-equal-writes.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
