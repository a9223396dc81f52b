# grown-index-keeps-a-small-cluster-full

**It is fixed.** It shares a mechanism with [when-an-index-shrinks](when-an-index-shrinks.md), whose entry covers it too.

**Test.** `tests/repros/grown-index-keeps-a-small-cluster-full.py`.
