# `replaced-owner-saves-again`

**Found by** an earlier independent test.

**How it showed.** A repeated write returned the version of a rival's later value, so a replaced owner saved again, in 3 of 9 matches.

**Cause.** A repeat reported the key as it was then, version included.

**Fix.** A record notes whether its last request id wrote its value. A repeat returns a version only while that holds, and otherwise zeros.

**Cost.** One bit of each request id.

**Tests.** The story `AReplacedWriterRepeatsItsRequest`, the mutant `repeat_any_version`, the checker's rule on borrowed versions, and the script.
