# `dead-writer-holds-a-key` and `slow-tick-never-gets-its-turn`

**Found by** an independent test of the clients' record, and one of the client.

**How it showed.** A game that died while it had priority on a key stopped that key's writes for 400 ms. And in 0.1.0 a game with a tick of 200 ms never got its turn.

**Cause.** Other writers honoured a priority word for one constant time, which was too long for a quick holder and too short for a slow one.

**Fix.** The holder writes its own round trip into the word, and the others wait eight of those. A holder whose turn was taken from it asks for twice as long.

The script still failed once in CI. A writer that first wanted the word while another had it never filled its round trip in, and so asked for no time at all, until its deadline.
It now states it whenever it has none yet, or its round trips have grown to four times what it stated. Two slow writers of one key beside a quick one can still take over 5 s (`slow-link-waits`).

**Cost.** A client with a tick of 250 ms or more can hold a contended key for 2 s if it dies.

**Tests.** The stories `AWriterDiesWithPriority` and `ASlowWriterMeetsAHolder` (45 of 50 seeds fail without the second fix), and both scripts.
