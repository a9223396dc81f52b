# Scripts in the gateway

**Problem.** redis-py's `Lock`, redlock, rate limiters and PHP's session locks all release or count through `EVAL`. Without it a lock
could be taken and never released.

**Where a script runs.** One way is to read the keys, run the script in the connection's turn, and commit conditionally. The other is
to run it inside the library's function for an update or a transaction, which does those three steps itself. Either way it runs on the
gateway's thread and stalls that thread's other connections. I chose the second. It leaves one executor with no retry loop of its own,
and a script on one hot key, which is what a rate limiter is, gets the library's queueing of writes to one key.

**Bounding time.** A count hook stops `while true do end`, and nothing else that matters. It never runs inside
`string.find(("a"):rep(200), ("a-"):rep(30) .. "b")`, inside `string.rep("", 1e18)`, in a finalizer, or in the handler of an `xpcall` that
the hook itself set off.

| option | why not |
|---|---|
| Wrap each dangerous library function | Patterns need a matcher of our own, and the list is easy to get wrong. |
| Run scripts in a child process | Every `redis.call` would cross a pipe. |
| A timer on the thread's CPU time, which sets the hook, and jumps out if it fires again (chosen) | It costs two system calls a script. |

The jump is safe only because the allocator does nothing after the first signal, and because the gateway's own functions mark
themselves. The allocator keeps a list of its blocks, so a wrecked state is freed without Lua's help. CPU time, and not wall time,
keeps a busy machine from failing innocent scripts. Under the thread sanitizer both tests of the limit hung, because it holds signals
back while a thread is in uninstrumented code. That build has a count hook which only lets the signal in.

**Lua 5.4 for 5.1's scripts.** Debian's 5.1 no longer gets fixes. The dangerous difference is silent: `'k:' .. 10/2` is `k:5.0` in 5.4,
which names another key. The conversion is a static function inside Lua, so changing it means carrying a patched copy. Instead the gateway
rewrites `a .. b` as `a .. __glue .. b`, and the glue's metamethod prints the numbers. That needs a lexer of 25 lines for strings and comments.

**cjson.** Debian's library allocates with `malloc`, outside the sandbox. Sixty rounds of `t = {t, t}` make a table that is tiny in Lua and has
no end as JSON. The gateway decodes with nlohmann's parser straight onto Lua's stack, and encodes with a bound.

**Keys that a script has not declared.** While the store had transactions, a script that met such a key was dropped and ran again with
that key added, at the cost of one try for each. A standalone Redis allows such keys, and its own tests use them.

**Taking scripts out was a mistake.** 0.3 had no `EVAL`, on the theory that a missing command gives a clear error. Libraries swallow that error.
django-redis falls back to `GET` and `SET`, so 2,000 increments from eight threads gave about 740, and PHP's sessions were never unlocked.
The sandbox came back unchanged, on one key, as one more kind of command in a batch.

| a script's second key | result |
|---|---|
| Run it key by key | It would not be atomic, which is the only reason to write a script. |
| Fail that `redis.call` | `redis.pcall` would catch it, and the script would commit half of its work. |
| Refuse two different `KEYS` at once, and end a script that reaches for another key with an error that it cannot catch (chosen) | Nothing is applied. |

**What remains.** django-redis takes the same fallback after any error reply, so also after `UNKNOWN` in a failover. The only errors that redis-py does not
pass to it are those on which clients send a command again, which would be worse. A request id on every script would settle each doubt, but
a key holds only 4,096 ids, and counters are the hot keys. The manual names the case.
