# old-etcd-knows-only-empty-servers

**Found by.** An independent test of the commands. It is what was left of `old-etcd-after-a-drained-group`.

**How it showed.** etcd was put back to a copy from before a group was drained, the drained servers restarted, and no file listed the new ones. Every
key answered "lost", although all were intact.

**Cause.** A view whose copies had all restarted needed no proof, as if nothing could be wrong with calling its keys lost.

**Fix.** Such a view is unproven like any other, so requests wait. `accept-loss` says that the keys may be on servers that were added since. They all
return once a file lists those and `recover-etcd` has run.

**Cost.** Everything in reach is the same as after a power cut that took etcd too. So keys then answer "unavailable" at their deadline, and "lost"
only after `accept-loss`.

**Test.** The script, and the story `AnOldEtcdAndTheFilesKnowOnlyServersThatWereDrained`.
