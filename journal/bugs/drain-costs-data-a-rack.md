# drain-costs-data-a-rack

**It is fixed.** It shares a mechanism with [removal-lets-a-drain-cost-a-rack](removal-lets-a-drain-cost-a-rack.md), whose entry covers it too.

**Test.** `tests/repros/drain-costs-data-a-rack.py`.
