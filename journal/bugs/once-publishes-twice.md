# once-publishes-twice

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** Three sendings of one `ONCE id EVAL` that published and changed no key delivered three messages.

**Cause.** A batch that changed no key declined its id, and a repeat that again changed nothing kept its messages.

**Fix.** Messages spend the id, as a change does, and the key keeps its version. Commands that publish under `ONCE` with no key that they may write are refused. [The design](../repeats.md) has the options and the costs.

**Tests.** `Channels.AMessageSpendsItsIdThoughNoKeyChanges`. The script is `once-publishes-twice`.
