# A restore replaced keys after the cluster had opened

**Found by** reading, when the cold start came to replace keys as a restore does. A story then showed it.

**How it showed.** One restore ended a loss of everything while another was still writing. A game sold a sword, and the slow restore put the old value back.

**Cause.** Such a restore may write only while its view has the shard as awaiting it. But the end of a loss does not end the epoch, so its route stayed good although the home had shown it a later revision.

**Fix.** A client that replaces keys gets no route while its view is known to be behind.

**Test.** The story `ARestoreGoesOnAfterAnotherHasEndedTheLoss`, with the mutant `restore_trusts_its_view`.
