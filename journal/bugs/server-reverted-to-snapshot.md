# `server-reverted-to-snapshot`

**Found by** a replay of another system's public report.

**How it showed.** A home's machine was put back to a snapshot. Every key went back to an old value, and status said "whole".

**Cause.** A server was known by its incarnation, and a snapshot holds that too.

**Fix.** Each server has a count that only rises, and the rest of its group remembers it. Nobody uses a server whose count has fallen, and a keeper takes it in as a new, empty one.
[Servers that go back](../servers-that-go-back.md) has the design, and `docs/protocol.md` the short times within which a restore can go unnoticed.

**Cost.** Keepers and writing clients raise the counts four times a second, and a client compares them before it uses a connection.

**Tests.** The story `AHomeGoesBackToASnapshot` and those beside it, the simulator's random restores, and `tests/repros/server-reverted-to-snapshot.py`.

The script first took its snapshot with `fork`. Once servers had threads, the copy crashed as it resumed, so the script passed for the wrong reason. The kernel's log showed that.
It now saves the server's memory through `/proc`, writes it back, ends the connections, and checks that the server lives. That fails on `7f6d071`, and passes with the fix.
