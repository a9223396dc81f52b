# Accepting the loss of a log took keys back

**Found by** the project's own documents, which admitted it.

**How it showed.** A frame's header is damaged on the only log that is left, so the shard waits. After `accept-loss`, the key that was written there had its older value.

**Cause.** The replay went on without the damaged part, and kept every other record. But nothing says whose writes were in that part, so any key of the shard might have been overwritten or deleted there.

**Fix.** Such a shard is given up as one that has lost its index is. It starts empty, and its keys answer "lost" until a restore has finished. Status already listed all its keys.

**Cost.** That loss now takes the whole shard back to the backup, where it used to keep nearly every key. It needs damage beyond repair to a header, and the home's death before that chunk is folded, which is about two seconds.
Damage to the rest of a frame still costs only its key.

**Tests.** The script of this name, and the story `TheHeirsLastHeaderIsWiped`, which used to expect the older value.
