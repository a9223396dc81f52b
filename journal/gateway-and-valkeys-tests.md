# The gateway under Valkey's own tests

Valkey's tests (the tree of 24 October 2024) run from a Valkey checkout. **They erase the cluster.**

```sh
./runtest --host 127.0.0.1 --port 6379 --clients 1 --singledb --ignore-encoding --ignore-digest --durable \
  --tags "-needs:debug -needs:repl -needs:config-maxmemory" --single unit/type/hash
```

They tune Valkey's internals as they go, so the runner needs three edits. Its `r` must answer `CONFIG SET`, `CONFIG GET`, `DEBUG RELOAD` and
`MEMORY USAGE` by itself, its `test` must reconnect and go on after an error, and `unit/scripting` must leave out its pass with functions.

| unit | pass | stop at a command that is left out | others |
|---|---|---|---|
| `type/hash`, `type/set` | 183 | 5 | 0 |
| `multi` | 21 | 11 | 0 |
| `scripting` | 86 | 30 | 1 |
| `type/string`, `type/incr`, `expire`, `scan` | 163 | 26 | 1 |
| `keyspace` | 27 | 18 | 1, whose key is over 1,024 bytes |

Tests of `scripting` that run twice, for `redis` and for `server`, count once. The one other failure among the strings saw a time to live that was 1 ms
longer than the test's own clock allowed, since expiry follows the cluster's time.

Most of the tests that stop use lists, sorted sets, streams, `SORT`, `WAIT`, `SAVE`, `SHUTDOWN`, `DUMP`, ACLs or Cluster. These are the rest, for `multi` and `scripting`.

| tests | what they need |
|---|---|
| The four on `MULTI` or `EXEC` "and script timeout", and three that start with "Timedout" | `CONFIG SET lua-time-limit`, and a server that answers `BUSY` to everyone while a script runs. Here other threads go on serving, and the script ends by itself. |
| "MULTI with config error", "not enough good replicas", "reject script do not cause a Lua stack leak" | `CONFIG SET` of `maxmemory` or `min-replicas-to-write` |
| "Consistent eval error reporting", and the three on `error_reply` and `status_reply` | `CONFIG RESETSTAT`, and the counts of errors in `INFO` |
| "cmsgpack can pack and unpack circular references" | The order in which Lua 5.1 happens to list a table's two keys. The run was on Lua 5.4, which draws that order at random, so the test passed about half the time. |

An earlier run had 75 passes in `scripting`. The others needed `cmsgpack`, the settings of `cjson`, `loadstring`, `SCRIPT SHOW`, an undeclared key, a script that
runs for a second, or the words of Lua 5.1's errors.

## The run that the manual gave until `209b6c9d`

Valkey's own tests (the tree of 24 October 2024) run from a Valkey checkout. **They erase the cluster.**

```sh
./runtest --host 127.0.0.1 --port 6379 --clients 1 --singledb --ignore-encoding --ignore-digest --durable \
  --tags "-needs:debug -needs:repl" --skipfile skip.txt \
  --single unit/type/string --single unit/type/incr --single unit/expire --single unit/scan
```

149 tests pass and none fails. The tags leave out those that need `DEBUG` or replication, and this `skip.txt` leaves out 41
that use unsupported commands:

```
/.*SETBIT.*
/.*GETBIT.*
/^LCS .*
/.*[SHZ]SCAN.*
MGET against non-string key
MSETNX with already existent key
MSETNX with not existing keys
MSETNX with not existing keys - same key twice
MSETNX with already existing keys - same key twice
SETRANGE against key with wrong type
GETRANGE against wrong key type
Extended SET GET with incorrect type should result in wrong type error
INCR fails against a key holding a list
INCRBYFLOAT fails against a key holding a list
EXPIRE - write on expire should work
/.*SCAN regression test for issue #4906
```

In `unit/multi` one refusal spoils the tests behind it, so each is run alone, with `--only`. Of the 24 that come before those on replication
and need neither `DEBUG` nor a second database, nine fail, because they use several keys or unsupported commands.
