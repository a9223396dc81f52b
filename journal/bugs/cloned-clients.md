# `cloned-clients`

**Found by** a public report of another system's bug.

**How it showed.** Two game servers from one memory snapshot were both told that they had created a key, in 5 of 60 races.

**Cause.** A write recognised its own record by an id from a generator in the process, which both copies shared.

**Fix.** A record is recognised by its slot's number and epoch. A number belongs to the connection that was granted it, and a copy of a process has none of its connections.

**Tests.** The script.
