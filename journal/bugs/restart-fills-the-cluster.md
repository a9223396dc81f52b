# restart-fills-the-cluster

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. Release 0.3.0 has it too.

**Found by.** An independent test of the commands.

**How it shows.** A 3+1 group has seven servers of 192 MiB in racks `abcdeab`, and is 72% full. One server is restarted, and the group becomes whole. `usable_bytes` falls from 111 to 67 MiB, and every put
is refused. It fell by 24% with servers of 1 GiB and by 17% with 4 GiB. In other layouts it stayed or rose. Once all seven have been restarted in their earlier order, it is 111 MiB again.

**Cause.** `rank_servers` gives copies, and the room for those that would replace them, to the longest-serving servers, whatever their racks have to spare. A restart makes a server the youngest.
Where every segment needs nearly every rack, the rack with the least memory left sets the room.

**What was tried.** The quota was worked out for all 5,040 orders of that group. It is 3 or 5 segments at 192 MiB, and 96 or 118 at 1 GiB.

- Ranking the spares by their place in the spec raised it for 1,890 orders at 192 MiB and lowered it for 630. It changed nothing at 1 GiB, where there is one home.
- Giving every order the least quota, which was not built, would make clusters full as they were upgraded.
- A ranking that weighs the racks' memory is the likely fix, and was not built either. Keepers of 0.3.0 would rank otherwise during an upgrade, keep room on other servers, and move homes back and forth.

**Test.** `tests/repros/restart-fills-the-cluster.py`.
