# `slow-tick-inserts-reach-their-deadline`

This is **open**.

**Found by** an independent test of the client's limit on requests.

**How it shows.** With no fault, a game that polls every 0.6 s and inserts 500 keys in each tick had 15,402 of 17,500 puts reach their deadline. No answer is wrong.

**Likely cause.** A deadline of 10 s holds 16 of its round trips. Its inserts meet each other's claims in a small index, each resize restarts them, and both cost several round trips. This was not traced request by request.

**Tried.** A poll that follows a gap of 200 ms went on for its whole budget of 2 ms while requests were unfinished. On a busy machine 13,039 still failed, so that was dropped.

**Test.** The script, which is expected to fail.
