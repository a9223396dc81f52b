#!/usr/bin/env python3
# Marks: test
"""A key command whose --request-id= is empty is refused with exit code 2, as --request-id '' is, and
writes nothing.

Promise: O1 (2 for bad input), O13 and C31 (a false condition stops a write). Trigger: a script passes
--request-id="$ORDER", and ORDER is empty. The control passes --request-id "$ORDER". Cause: CLI11 takes
"--request-id=" for an option without a value, and uses the next word, even another option, as the id.
So the guard at src/cli/key_commands.cpp:218 never sees the empty id, and that word is missing from the
command.
"""


from lib.harness import CONTROL, Cluster, verdict

EMPTY = ["--request-id", ""] if CONTROL else ["--request-id="]
with Cluster(memory="256MiB") as cluster:
    cluster.run("put", "name:ann", "7")
    cluster.run("put", "gold:7", "0")
    codes = [
        cluster.run(*words).returncode
        for words in (["put", "name:ann", "8", *EMPTY, "--if-absent"], ["incr", *EMPTY, "gold:7", "100"])
    ]
    keys = sorted(cluster.run("scan", values=True).stdout.decode().replace("\t", "=").split())
verdict(
    codes == [2, 2] and keys == ["gold:7=0", "name:ann=7"],
    f"put --if-absent and incr exited with {codes}, and the store holds {keys}",
)
