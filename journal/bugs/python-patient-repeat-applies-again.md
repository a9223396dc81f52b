# `python-patient-repeat-applies-again`

**Found by** an independent test of the Python package.

**How it showed.** A repeat that waited 15 minutes in its read, or for a shared client, was applied again.

**Cause.** The library counts an id's age from the submit, and Python submitted late.

**Fix.** A request carries the time of its call, and the write of an update has that of the update. The rule that refuses an id after a minute of being busy now covers every wait.

**Cost.** Such a call ends as unavailable if it cannot submit its write within a minute, whatever its timeout.

**Tests.** `test_an_id_grows_old_while_its_call_reads` in `python/tests/test_interruptions.py`, and the script.
