# slow-file-hides-an-old-etcd

**Found by.** A lead of an independent test, which a script confirmed.

**How it showed.** etcd was put back to a copy from before a group was drained, and the keepers' configuration file took over 50 ms to read. The keepers took up the old views,
and advised `accept-loss` where `recover-etcd` was right. Clients still read every key, and `status` and `accept-loss` were not misled, because they read the file themselves.

**Cause.** A reading of the file that was slow or failed gave an empty list. A client took that to mean "no news", but a keeper took it to mean that the file lists no servers,
and so did not ask those that had the later spec. A file that came through a pipe had the same effect.

**Fix.** The list that was last read stands until another has been read.

**Cost.** None. If the file was edited after the keeper last read it and is slow too, the keeper goes by the earlier list, as if nobody had edited it. Waiting for the file would let
a file system that hangs stop the recovery from a power cut.

**Test.** The script, `Config.APipeIsReadOnlyOnce` and `Config.AFileThatHangsHoldsUpNoCallerAndIsReadInTheEnd`.
