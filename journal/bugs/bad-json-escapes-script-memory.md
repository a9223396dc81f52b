# `bad-json-escapes-script-memory`

**Found by** an independent test of the gateway.

**How it showed.** Decoding 20 MB of line ends took a gateway past its `--buffer-memory`.

**Cause.** nlohmann's parser copies the text several times for its error, outside the sandbox.

**Fix.** The gateway has a decoder of its own, whose only memory is Lua's. It also takes what cjson takes, such as text that is not UTF-8.

**Cost.** The decoder is 170 lines of our own.

**Tests.** The script. `ScriptsAgainstRedis.GeneratedOnes` and the fuzzer `lua` test the decoder.
