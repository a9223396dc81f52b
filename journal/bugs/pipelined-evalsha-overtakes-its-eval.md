# `pipelined-evalsha-overtakes-its-eval`

**Found by** an independent test of the gateway.

**How it showed.** An `EVALSHA_RO` behind the `EVAL_RO` of its script got `NOSCRIPT` in most pipelines.

**Cause.** Reads overlap, and a script is loaded only when its key's value has arrived.

**Fix.** A command that names an unknown script waits for the commands before it. That holds with `--unordered` too.

**Cost.** A pipelined `EVALSHA` looks into the cache twice.

**Tests.** The script, and `CachedScripts.OneIsKnownBehindItsEvalInAPipeline`.
