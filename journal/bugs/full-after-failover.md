# `full-after-failover`

**Found by** an earlier independent test. A cluster that was 85% full and was being overwritten refused puts as full after one server's crash.

**Cause.** A shard refused puts whenever its segments, garbage included, overdrew its quota, as they do when cleaning falls behind in a failover.

**Fix.** Only live records count towards a refusal. While garbage overdraws the shard, folding waits for cleaning, and writers wait for the log. `full-by-estimate.md` has a second way to the same false answer.

**Cost.** Writers are slowed where they used to be refused.

**Test.** The script, which needs 24 cores.

On a machine with two or three times as much work as cores, the script passed four runs of six. In the other two the load fell too far behind its rate, and the control, which has no crash, fell 7 s behind too.
On a quiet one it passed six runs of six.
