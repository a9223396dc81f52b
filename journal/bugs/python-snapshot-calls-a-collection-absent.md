# Python called a collection absent, and refused its `ttl`

**Found by** two independent tests. It is also `python-ttl-refuses-a-collection`.

**Cause.** Each decoder turned statuses into results by itself. `snapshot` made `None` of a step that was invalid because its key held a collection, and a blocking `transact` showed that to its function. `ttl` lacked the case that C++ has.

**Fix.** `is_answer` names the only statuses that may become `None` or a false result, and `end_of` puts every result of the three clients through it. A snapshot holds its steps to the same rule.

**Tests.** `test_statuses.py` compares thirteen calls on seven kinds of key with a program in C++. Both scripts pass.
