# `script-catches-a-missing-function`

**Found by** an independent test, which compared small scripts with Valkey.

**How it showed.** A script called `cjson.encode_sparse_array` inside a `pcall`, answered OK, and stored an empty inventory. Valkey stored both items.

**Cause.** Reading one of five missing globals ended a script, but a missing member of a library was only `nil`. Three more ways were of the same kind. `rawget(_G, 'struct')` passed the check. So did `redis.pcall` of an `MSETNX` of two keys or of a key over 1,024 bytes, and of the options `IFDEQ` and `IFDNE`, because those refusals looked like ones that Redis makes too.

**Fix.** Every name that scripts have on Redis 7.0.15, 7.2.11 or 8.8 now exists, with the same type. What the gateway lacks is a function that ends the script. A command throws `Lack` for what Redis would have run, which ends it too. `cjson.encode_sparse_array`, `cjson.encode_number_precision`, `redis.set_repl`, `redis.debug` and `redis.breakpoint` now work.

Ending a script at any unknown member would have needed no list. But scripts probe with `table.unpack or unpack`, which must give what it gives on Redis. For the same reason Valkey's `SERVER_NAME`, `VALKEY_VERSION` and `VALKEY_VERSION_NUM` stay `nil`: they are how a script asks whether it runs on Valkey. They are the only names of Valkey 9.1 that the gateway does not have.

**Test.** `ScriptsAgainstRedis.HaveEveryGlobalAndEveryMemberOfALibrary` takes the names from a real Redis. `ScriptsAgainstRedis.Settings` and `Scripts.NoneCatchesALimitOrWhatOnlyTheGatewayRefuses` cover the rest.
