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

**Keys that a script has not declared.** At first they were an error, since only the declared keys have been read. But a standalone Redis allows them, and its own
tests use them. Reading such a key in mid-script would need a script that can wait, and the library's function cannot. So the script is dropped, and runs again with
that key added. That costs one try for each such key, and nothing for scripts that declare theirs.
