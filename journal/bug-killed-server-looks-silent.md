# `killed-server-looks-silent`

**It is open.**

**How it shows.** The death of a server with many GiB is noticed only after `--silence-ms`, as if it had frozen.

**Cause.** Linux frees a killed process's memory before it closes its sockets, and that takes long with small pages. Transparent huge pages shorten it.

**What was tried.** A child process made with `CLONE_VM`, which holds the memory until the server has gone. The script then passed, with a wait of 170 ms, in one run. It is not in this release, because it was never
run under the sanitizers or the fault tests. It also makes a sum of resident sizes count the server's memory twice.

**Tests.** `tests/repros/killed-server-looks-silent.py`, an expected failure.
