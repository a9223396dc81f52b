# stalled-remote-client-applies-twice

**It is open.** It is what the fix of [stalled-client-applies-twice](stalled-client-applies-twice.md) leaves.

**Found by.** That bug's script, with the client in another network namespace.

**How it shows.** An ioredis client stalls with a prompt reply unread, resets its connection and sends its `INCRBY` again. That gives 200.

**Cause.** The gateway cannot ask that socket what has been read, and the packets do not tell. Two clients were captured. Each sent a command, and closed
half a second after the reply. One had not read it. The other had, and closed with `SO_LINGER` 0, as a Jedis pool does. Their packets were the same in
number, flags, windows and lengths. The next equal command is a resend after the first, and a new write after the second.

**What was rejected.** Remembering the last writes after every reset would refuse the next equal write whenever a pool closes an idle connection.
Doing so only for libraries that name themselves in `CLIENT SETINFO` and set no linger fails in the same way behind a proxy that closes with a reset. It
would also have to guess how many replies were unread. Neither was built.

**Test.** `tests/repros/stalled-remote-client-applies-twice.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
