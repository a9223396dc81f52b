# Damage that passed for an answer

| bug | found by | how it showed | fix | test |
|---|---|---|---|---|
| `two-flipped-bits` | an earlier independent test | Two flipped bits in a slot gave a false "absent", and then a key that existed twice. | The slot has a CRC-8, which notices any two flipped bits and any change within one byte. | `tests/format/two_flips_test.cpp` |
| `one-bit-applies-twice` | a review | A writer read only the start of a record, and trusted its "has ids" flag. One flipped bit applied a request id twice. | The slot repeats that flag, and the header has a check of its own. | The story with the mutant `trust_header` |
| `scheduled-scrubs-never-run` | a review | The timer started again at each new term, so keepers that restart daily never scrubbed. | The time of the last scrub is in the view. A scheduled scrub saves it at most every ten minutes, because with a short interval the views changed too often for status ever to say "whole". | The story `ScrubsRunAlthoughKeepersKeepChanging` |

These changed the memory's format.

A frame also got a seal at its end, which shows that it arrived whatever has become of its header. `damage-that-undoes-a-write.md` covers wider damage.
