# `few-descriptors-go-to-unused-groups`

**Found by** a review of [the fix that has clients ask all groups](no-keeper-fails-the-first-get.md), which caused it.

**How it showed.** With eight groups and a limit of 16 open files, 12 of 16 clients could not put their one key. In 0.3.0 they all could.

**Cause.** The polls of groups that no request needs took descriptors, and gave none up.

**Fix.** They give them up when a request lacks one. [Lone requests](../lone-requests.md#descriptors) has the options.

**What that missed.** One client in fourteen had run out of descriptors in its open, and so had no view of its shard. Nothing was freed for the search, which also avoided the servers that had failed lately: just those that had the view.
It now frees descriptors, and asks a server that no known view lists.

**Tests.** `AClientHasDescriptorsForTwoGroupsOfEight`, and the script.
