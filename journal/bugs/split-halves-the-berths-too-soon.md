# `split-halves-the-berths-too-soon`

**Found by** a review of the fix for `placed-keys-leave-no-room-to-fail-over`.

**How it showed.** In a story, one of two shards on 14 servers had split, and the other's split waited for etcd. The group filled, and that shard's home crashed. No server had room for its copy.

**Cause.** Shards that had split counted their neighbour with half of its index. That is right only where a split doubles the number of berths, and here it stayed at one.

**Fix.** Until the neighbour has split, the berths also hold half as many whole copies, rounded up (`CopySize::unsplit`). The first version only kept that room clear, and did not lower the quota. Writers then waited for good instead of being refused.

**Cost.** With an odd number of berths, the shards that have split have a little less room until the others have.

**Test.** The story `AGroupFillsBetweenTwoSplits`, which was seen to fail under the old rule. That is the mutant `berths_halve_too_soon`.
