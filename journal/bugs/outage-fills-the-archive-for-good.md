# `outage-fills-the-archive-for-good`

**Found by** an independent test of the archive.

**How it showed.** While one group was paused, an archiver filled a disk that was larger than the manual asks for. It stayed full once the cluster was whole.

**Cause.** Only a new line let old files go, and no line is drawn while a shard is out. A full disk then took no batch, and so no line could follow.

**Fix.** A stream with no transaction needs no line, so each base now replaces its older files at once. With transactions, the files of the last line must stay. When the disk is full, the archiver removes the later ones, on which no sync rests, and the keeper begins a new stream.

Refusing batches at the stated size was rejected, because the archive would fall behind on a disk that has room. Removing the files in between was rejected too, since a refill looks for decisions there.

**Cost.** With transactions a long outage still takes all the room that there is, and a refill then has older values until the new base is whole.

**Tests.** The script, and the stories `AnOutageOutlastsAnArchivesRoom` and `AnOutageOutlastsTheRoomOfAnArchiveOfTrades`.
