# Scripts in the gateway

**Problem.** redis-py's `Lock`, redlock, rate limiters and PHP's session locks all release or count through `EVAL`. Without it a lock
could be taken and never released.

**Where a script runs.** One way is to read the keys, run the script in the connection's turn, and commit conditionally. The other is
to run it inside the library's function for an update or a transaction, which does those three steps itself. Either way it runs on the
gateway's thread and stalls that thread's other connections. I chose the second. It leaves one executor with no retry loop of its own,
and a script on one hot key, which is what a rate limiter is, gets the library's queueing of writes to one key.

**Bounding time.** A count hook stops `while true do end`, and nothing else that matters. It never runs inside
`string.find(("a"):rep(200), ("a-"):rep(30) .. "b")`, inside `table.insert({}, -2^31 + 1, 1)`, in a finalizer, or in the handler of an `xpcall` that
the hook itself set off.

| option | why not |
|---|---|
| Wrap each dangerous library function | Patterns need a matcher of our own, and the list is easy to get wrong. |
| Run scripts in a child process | Every `redis.call` would cross a pipe. |
| A timer on the thread's CPU time, which sets the hook, and jumps out if it fires again (chosen) | It costs two system calls a script. |

Every limit now ends a script by that jump, from the hook, the allocator or the handler, so no `pcall` sees it. The handler's jump is safe because any allocation
after the first signal would have jumped already, and because the gateway's own code shields itself. The allocator keeps a list of its blocks, so a wrecked state is freed without Lua's help. CPU time, and not wall time,
keeps a busy machine from failing innocent scripts. Under the thread sanitizer both tests of the limit hung, because it holds signals
back while a thread is in uninstrumented code. That build has a count hook which only lets the signal in.

**Which Lua.** The first choice was 5.4, because Debian's 5.1 no longer gets fixes. It needed each `..` rewritten and a dozen functions wrapped, and every search found more
silent differences. Its 5.4.4 also used freed memory in `..`.

| interpreter | verdict |
|---|---|
| Lua 5.4 with more wrappers | Its integers and its seeded hashes cannot be wrapped away. |
| LuaJIT's interpreter | It was not tried. It has tables of its own, so it would list keys in another order than Redis. |
| Lua 5.1.5 (chosen) | It is the program that Redis embeds. 60,000 generated scripts gave the same bytes as on Redis 7.2.11, with the words of the errors that they caught. |

These are the published bugs of 5.1.5 and LuaBitOp, from Debian's changelogs and from every change that Valkey has made to its copy since 2016. The list on lua.org could not be opened.
`ScriptsAgainstLua.ItsKnownBugsAreOutOfReach` tries those that a script could reach, under valgrind.

| bug | why no script reaches it |
|---|---|
| The count of `unpack` overflows. | The range is checked first. |
| The collector frees a chunk's name while the parser runs. | The name is kept on the stack meanwhile. |
| The lexer's count of `=` in a long bracket overflows. | It takes 2 GiB of text. |
| A function with `...` and many parameters overruns the stack (CVE-2014-5461). | Debian has patched it. |
| Compiled chunks are trusted. | Only text is loaded. |
| The pattern matcher recurses without bound. | A pattern's repetitions and captures are counted first. |
| `bit.tohex` with -2^31 digits writes outside its buffer (CVE-2024-31449). | The number is clamped first. |
| A finalizer runs in another script's time, or as the state closes. | Only userdata has one, and there is no `newproxy`. |
| `cjson`, `cmsgpack` and `struct` overflow. | None of that code is used. |

Redis 7 hashes every byte of a string, and 5.1.5 only some of those of a string of 32 bytes or more. Such keys therefore have the order of Redis 6. Mending that would take a patched copy of Lua.

**cjson.** Debian's library allocates with `malloc`, outside the sandbox. Sixty rounds of `t = {t, t}` make a table that is tiny in Lua and has
no end as JSON. nlohmann's parser allocates outside it too, and refuses texts that cjson takes. So the gateway has its own encoder and decoder, whose only memory is Lua's.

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

django-redis takes the same fallback after any error reply. [Its bug](bugs/django-redis-miscounts.md) says how that is prevented.
