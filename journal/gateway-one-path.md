# One path for every command in the gateway

## The problem

A command reached the store in one of three ways: through `Window` and `Batch`, through `SeveralKeys`, or as a job. Each way told `Turn`, `UnsettledKeys` and `Unsynced` by itself what it wrote, and `Turn` also guessed it from the request's operation.
A review counted 25 commits in a row that mended the order, the holds or the rules for losses, most of them on one of the ways. It also read an earlier `MULTI` on several keys against those rules, and found that it would go round five:

1. Its transaction had only gets and a function, so it passed for a read and took no turn.
2. Only its first key was held when its client left.
3. Only its first key was settled after an unknown outcome.
4. Only its first key was remembered for `WAITAOF`.
5. It had no limit on the bytes that it wrote.

## The design

- `Command::keys_in` is the one place that finds a command's keys, and says which it may write.
- A `Footprint` has that for the commands that take effect together, with their watches, their request id, and what counts as their repeat.
- A connection's `Ledger` owns the turn, the holds, the settling of unknown outcomes and the loss marks. `Channel::submit` calls `admit`, and `Batch::finish` calls `finish`. A request that writes and has no footprint fails a check.
- `Batch` takes any number of keys. It sends a get or a snapshot if they are only read, puts and deletes if no reply depends on a value, and otherwise a function.
- `Solo` takes a batch to the store while its connection has nothing else in flight. It knows no command and no rule.

What comes later has a place. A run of pipelined commands is a footprint with many parts, whose plain `SET`s already become one transaction of puts. A user's rights are a test of `for_each_key` where the turn begins. A command on a collection is a row of the table, and a `blind` that declines is heeded for each key.

## Options

| option | verdict |
|---|---|
| A footprint that lists each key | A command may name a million keys, which would take 24 MB that nothing counts. So a footprint is a view, with one part for each command. |
| One footprint from parsing to the reply | The input buffer moves while a command waits. So the ledger keeps hashes of the next write's keys, and a batch has a footprint over its own copy of the words. Both come from `keys_in`. |
| Holding only the keys that are written | An abandoned write that reads another key could then store what its client put there later. All the keys of a write are held. |
| Running `MSET` as a coroutine, like `EXEC` | It would count as begun while it only waits for its turn, and so run after its client has gone. `Solo` is polled, and the window drops it until it has sent something. |
| Dropping the gets before a transaction, since a function sees the sizes | They also tell which key does not answer, so that the command can give way on the others, and they keep it out of the library's queue meanwhile. They stay. |
| Making `Turn` part of `Ledger` | It has tests of its own, and nothing else can reach it now. It stays a member. |

## What went wrong

The first `Solo::run` woke its coroutine through a `Signal`. That one further step in the loop let flooding pipelines refill the client's room first, and `Outcomes.AConnectionThatFindsTheClientBusyGoesBeforeThoseThatKeepItSo` failed. It now goes on inside the wake.

## The table

`tests/gateway/every_command_test.cpp` has an example of every command, and fails if one is missing. Each is abandoned before a later write of each key, ends as unknown and is applied late, and meets a loss before `WAITAOF`. Its store is the stand-in of `unruly_store.cpp`, so `waitaof_test.cpp` still checks that the library gives the loss marks.
