# `archived-check-tears-other-trades`

**Found by** an independent test of the archive.

**How it showed.** A game joined matches by a transaction that checked an archived purse and wrote a key that was not archived. After a power cut, other trades between the purses were there in part.

**Cause.** The purse was the anchor, and its decision listed the match's key. The restore found no intent for that key, so it dropped the commit and all later versions of the purse. That took it below the instant at which all trades were whole.

**Fix.** The keeper leaves the keys that are not archived out of each decision that it sends to an archiver. It knows the stream's prefixes, which a client may not, so this also covers older clients and a change of the prefixes. No format changes.

**Cost.** The keeper encodes each archived guard that has a decision again. That was not measured.

**Tests.** The script, and the story `AFairOfArchivedAndOtherKeysOutlastsPowerCuts`, with the mutant `decisions_list_other_keys`.
