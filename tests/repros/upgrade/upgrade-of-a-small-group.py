#!/usr/bin/env python3
# Marks: quiet
"""As upgrade-under-load, for a 2+2 group on four servers. It gets a voter by the changelog's steps."""

from functools import partial

from lib.harness import isolate, until
from lib.racked import Racked
from lib.roll import check_upgrade


def add_a_voter(cluster: Racked) -> None:
    cluster.boot(cluster.spares[0])
    step = {"voter": cluster.addresses[cluster.spares[0]], "no_wait": True}
    until(lambda: cluster.run("add-server", **step).returncode == 0, 20, "the voter is added")


isolate()
check_upgrade(partial(Racked, groups="0000", spares=1, code="2+2"), prepare=add_a_voter, forgets=False)
