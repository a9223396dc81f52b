# Which servers hold data, and which parity

**Problem.** A tick of the main job should have taken 10 messages, and took 10.9. A trace of one client showed round 2 going to
seven or eight servers. Segments were put wherever most memory was free, and the mover evened out the rest. With 8 servers at
6+1, parity is only a seventh of the bytes, so at least seven servers held data.

| option | messages a tick | note |
|---|---|---|
| Most free first; parity on the home and the standby when they are chosen | 10.9 | As it was. |
| The same, with data kept on the home | 10.9 | The mover undid it within seconds. |
| **Roles: parity on the standbys and one spare server, data on the rest; the mover knows them** | 9.9 | Chosen: 8338638. |
| Data on the standby too | 9.9 at best, by count | See `seven-messages.md`. |

Taking chunks in a tick's first round later brought 9.9 to 9.2.

**What it costs.** The home, which is one thread, also serves a `k`th of the cold records. And servers fill unevenly: the two
that share the parity fill half as fast. So a role holds only while its server has half as much room as the emptiest. At 6+1 that is until
the data servers are two thirds full. A fuller cluster goes back to about one more message, and still fits all that
`usable_bytes` promises, because that leaves out one server anyway.

**Wrong guesses.** That placing new segments was enough. And that the mover's margin could stay as it was: a server that is added
becomes the spare, the old spare had too little parity to pass the margin, and the new one stayed empty.
`Membership.DataSpreadsOntoAddedServers` failed in 3 runs of 4. A move into a better role now needs no margin.
