#!/usr/bin/env python3
"""A script may give a command as many words as Lua can unpack, and a call that raises an error has changed
nothing.

Lua 5.1 unpacks up to 7,999 values, and Redis takes them. The gateway runs the command, and then finds no room
for its reply, because the words still lie on Lua's stack. A bare script so fails. One that catches the error
is told that its push has failed, pushes again in halves, and stores every element twice. The control pushes
7,000.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

COUNT = 7000 if CONTROL else 7997
BARE = "return redis.call('RPUSH', KEYS[1], unpack(ARGV))"
CAREFUL = """
if not pcall(function() redis.call('RPUSH', KEYS[1], unpack(ARGV)) end) then
  redis.call('RPUSH', KEYS[1], unpack(ARGV, 1, 4000))
  redis.call('RPUSH', KEYS[1], unpack(ARGV, 4001))
end
return redis.call('LLEN', KEYS[1])
"""
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway())
    bare = game("EVAL", BARE, 1, "jobs", *range(COUNT))
    game("EVAL", CAREFUL, 1, "rewards", *range(COUNT))
    stored = game("LLEN", "rewards")
verdict(
    bare == stored == COUNT,
    f"with {COUNT} elements the bare script answered '{str(bare)[:48]}', and the careful one stored {stored}",
)
