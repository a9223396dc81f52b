# etcd-memory-snapshot-splits-a-small-group

**Found by.** The model of the voters.

**How it showed.** At 2+2 on four servers, one half went on during a split. etcd came back from a snapshot of its memory, as the same process, and a
key was created on both sides.

**Cause.** Only a new start time showed that etcd had been restored.

**Fix.** A snapshot brings back the machine's clocks too. Until the wall clock is set, the `Date` of etcd's replies is behind the cluster's time, and
a member that is over 3 s behind counts for nothing. Once it is set, the start time moves by as much, because etcd computes it at each request from
`btime` in `/proc/stat`. It is then another run. The date has whole seconds, so a snapshot must be 4 s old, plus the time that etcd takes to answer.

**Cost.** A small group cannot lose half while most of etcd's clocks are over 3 s behind, and status says so. Requests pay nothing.

**Test.** The story `EtcdReturnsFromASnapshotOfItsMemory` with its mutant, `Etcd.TellsEachMembersClockAndHowManyAreUp`, and the script. The script
takes no real snapshot: a proxy shows the start time and the date that one would.
