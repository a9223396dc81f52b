# A put without a claim

**Problem.** A tick of the main job took nine messages in four rounds. [Seven in three](seven-messages.md) need a put that logs in the second round. So the first round must give it a number that no other record has, and prove that the slot holds its key.

## The design

Whoever publishes a version has always held the number after it. It may now leave that number on the home, as a **deed**: 48 bits beside the slot that hash the key and the version. A deed so proves the key too.
To take one needs an atomic step at an address that is known before the slot is. That is a **latch**, a word that the key's first bucket picks.

| round | to | verbs |
|---|---|---|
| 1 | the home | CAS the latch from free. READ the slots, their deeds and the epoch. |
| 2 | the standbys | WRITE the record, with the slot's version plus 1. READ the epoch. |
| 3 | the home | WRITE the record. WRITE the new version's deed over the old one. CAS the slot. CAS the latch back. |

The release cannot wait for the publish's answer, or it would cost a message. It need not, because the deed is gone whether or not the publish succeeds.

**No two records share a number, as before.** So the slot, the record, the replay, folding's choice of records, the archive and transactions are unchanged. Each rule below has a variant in `tests/model/deed_test.cpp` that fails without it.

| rule | without it |
|---|---|
| A deed names its key and its version. | A put replaces another key, or takes a number that is held. |
| It is used only under the latch, on an unclaimed slot with a plain record. | Two records share a number, or request ids or a guard are dropped. |
| It is overwritten before the release, if a record was sent. | An abandoned record shares its number. |
| A publisher keeps the number or leaves it, never both. | The same. |
| An update writes its deed, or none, once and ahead of its publish. | A failed publish leaves the deed of a number that a later epoch gives out again. That deed could then be used twice. |
| An insert writes its deed only once it is published. | Its number may go to another key with that fingerprint, for which the deed would be false. |
| A keeper that frees a latch first cuts its holder, and erases the deeds of that key's buckets. | The holder's record shares its number. |
| Keepers write deeds only to standbys and to the new parts of a rehash. | Those serve only after a replay or a rehash has ended every older record and held number. The home's would not. |

Every deed that is ever written is thus true for ever: if the slot is full at that version, it holds that key. A deed that is missing, stale, torn or damaged only sends one put the old way, and that put leaves a new one.
Clients write deeds while their chunk is open, so they are cut before the memory is reused.

One rule for writes in doubt had to change. A record that replaced version `v + 1` used to prove that the holder of that number was applied. A keeper's deed can give the number out again after a replay, so the write now first makes sure that no replay has missed its record.

A put of an absent key takes another key's slot if the fingerprint and the deed both match by chance. That is 19 × 2^-63 for each insert, or once in 40,000 years at 400,000 inserts a second. A remembered slot rests on as many bits.

## Why the claim stays

A deed is lost by every write that is not a plain put in a batch, and a latch can be taken, by another key too. Something must then give a higher number with no help, and that is the claim. A conditional write gains nothing either, since it must read
the record in round 2. What a deed does replace is the held number: there are still two sources of numbers, and one `Commit`.

A client that has written a key three times in a row keeps the number, and so do lone puts. They then take two rounds, as before.

## Other designs

None of these was built.

| design | why not |
|---|---|
| A tie beside the version, from the writer's chunk | It changes the slot, every comparison of versions and the replay. Losers have logged already, which is 40% more log at the peak. |
| A latch alone, released behind the publish | If the publish fails because a keeper has moved the record, the next holder gets the same number. |
| The claim is a CAS on the standby, beside the append | It is the fewest verbs. But it needs 16 bytes a slot, the replay must consult it, and two standbys can disagree. |
| The replay checks keys in the stripes | A failover would wait for degraded reads, or for a paused server. |
| A tag with no number | It saves one message and no round, for the same memory. |
