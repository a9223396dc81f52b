# `resume-ends-every-server`

**Found by** an independent test of the manual's caveats.

**How it showed.** All servers were suspended and resumed once, with their memory intact. They all exited, and every key was lost.

**Cause.** A hypervisor reports a resume as it does a restore, and a server ended on that report.

**Fix.** It answers nobody, but [keeps its memory for its operator's word](../restores-are-reported.md#later-the-server-keeps-its-memory).

**Tests.** The script, which now gives that word, `restored-server-ends`, and `VirtualMachine.AResumedServerKeepsItsMemoryForItsOperatorsWord`.
