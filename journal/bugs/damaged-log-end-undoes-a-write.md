# Damage to the end of a log undid a write

**Found by** the project's own documents, which listed it as damage that goes unnoticed.

**How it showed.** A client dies with its chunk open. Bytes at the end of its last frame are damaged on the standby, and the home dies. The key then has its older value.

**Cause.** That frame's bytes were the same as those of a write that was torn, which a replay must drop. No reading of the frames can tell the two apart.

**Fix.** Behind each frame, on the same connection, a writer records how much of its chunk it has sent. That fill lies in a table far from the frames. It arrives ahead of the READ of the epoch and of the
publish, so it covers every acknowledged frame, and a bad frame within it is damaged. Its key is then lost, and not old. A fill is only a lower bound, and one that fails its check says nothing, so damage to a fill alone
costs nothing. A failover writes each fill anew for the frames that it has found, because it publishes whole frames whose fills never arrived.

**Cost.** One more WRITE of 16 bytes to each copy for each record, in a message that was sent anyway. The table takes 16 bytes for each unit of the log. The memory's format changed.

**Rejected.** Calling every torn frame lost would lose keys when a client and a home crash, with no damage at all. Wiping freed chunks would show where a write ended, but costs as many bytes as the log takes.

**Tests.** The script of this name, and the stories `TheHeirsLastFrameIsWiped` and `AFrameThatOnlyTheHeirHadIsWipedOnTheStandbys` with the mutants `no_chunk_fill` and `keep_own_fill`.
