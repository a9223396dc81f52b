# An `MSET` acts at one instant, or is refused

## The problem

An `MSET` that no transaction could hold went key by key, and the manual said so. Independent tests showed what that costs a program that was written for Redis. With 129 keys, 44% to 51% of the pairs of confirmed `MSET`s left a mix for good. A killed gateway left half of one in 13 of 24 crashes, and a stalled one undid a later purchase in 24 of 24 stalls. Valkey had no tear in 1,500 rounds and 8 kills.

## Options

| option | for | against |
|---|---|---|
| Keep it, as a review advised | Caches that load with a large `MSET` go on working. | The default answer is weaker than Redis's, and says nothing of that. |
| Larger transactions | Nothing is refused below the new limit. | They [only move the limit](bugs/keyv-set-many-stores-nothing.md), and none can mix archived keys with others. |
| **Refuse it, as a `MULTI` is refused** | Nobody is surprised in silence. | A program that relied on it gets an `ERR`, and must send a pipeline of `SET`s. |

The refusal was chosen. Both of its errors name the pipeline. A gateway with `--unordered`, which is for bulk loads and has already given up Redis's order, still goes key by key.

`MGET`, `EXISTS`, `DEL` and `UNLINK` still go key by key beyond a transaction's limits. Stock clients send those for thousands of keys at once, and a full cluster must serve them although it takes no transaction. The open scripts `large-mget-is-not-at-one-instant` and `long-del-holds-its-last-keys` show what that leaves.

## Where it meets other features

An `MSET` now takes the path that one of up to 128 keys always took, or is refused before it takes any. So a failover, a crash, an id and an intent meet nothing new. `EachLimit` has it in a run, a `MULTI` and a script.
