"""Python gives each call on each type of key the meaning that C++ gives it."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from tessera import Action, Client, Error, OutcomeUnknown, PolledClient, Status

KINDS: dict[str, Callable[[Client, str], object]] = {
    "absent": lambda client, key: None,
    "marked": lambda client, key: client.mark(key, 3600),
    "string": lambda client, key: client.put(key, "7"),
    "hash": lambda client, key: client.command("HSET", key, "name", "ann"),
    "set": lambda client, key: client.command("SADD", key, "ann"),
    "sorted set": lambda client, key: client.command("ZADD", key, 1, "ann"),
    "list": lambda client, key: client.command("RPUSH", key, "ann"),
}

# The call of statuses.cpp, and Python's, with the arguments that follow the key.
CALLS: list[tuple[str, str, tuple[Any, ...]]] = [
    ("get", "get", ()),
    ("get", "get_item", ()),
    ("get", "multi_get", ()),
    ("ttl", "ttl", ()),
    ("expire", "expire", (3600,)),
    ("persist", "persist", ()),
    ("increment", "increment", ()),
    ("create", "create", ("1",)),
    ("put", "put", ("1",)),
    ("delete", "delete", ()),
    ("update", "update", (lambda item: Action.REMOVE,)),
    ("snapshot", "snapshot", ()),
    ("update", "transact", (lambda items: [Action.REMOVE] if items[0] else None,)),
]


def meaning_in_python(client: Client | PolledClient, name: str, key: str, arguments: tuple[Any, ...]) -> str:
    takes_a_list = name in ("multi_get", "snapshot", "transact")
    try:
        result = getattr(client, name)([key] if takes_a_list else key, *arguments)
        if isinstance(client, PolledClient):
            client.poll(wait=None)
            result = result.result()
    except Error as error:
        return error.status.name
    return "yes" if (result[0] if isinstance(result, list) else result) else "no"


@pytest.mark.parametrize("kind", KINDS)
def test_a_call_means_what_it_means_in_cpp(client: Client, config: Path, kind: str) -> None:
    def fresh_key() -> str:
        key = f"status:{os.urandom(8).hex()}"
        KINDS[kind](client, key)
        return key

    environment = dict(os.environ, TESSERA_CONFIG=str(config))
    with PolledClient(config) as polled:
        for in_cpp, name, arguments in CALLS:
            words = ["tessera-statuses", in_cpp, fresh_key()]
            status = Status(int(subprocess.check_output(words, env=environment)))
            meaning = {Status.OK: "yes", Status.ABSENT: "no", Status.CONFLICT: "no"}.get(status, status.name)
            assert meaning_in_python(client, name, fresh_key(), arguments) == meaning, name
            assert meaning_in_python(polled, name, fresh_key(), arguments) == meaning, name


def test_a_plain_error_of_multi_put_means_that_nothing_was_stored(client: Client, config: Path) -> None:
    large = bytes(5 << 20)
    with pytest.raises(OutcomeUnknown, match="changed 1 keys, and then failed as invalid"):
        client.multi_put({"part:small": b"1", "part:large": large})
    with PolledClient(config) as polled, pytest.raises(OutcomeUnknown):
        pending = polled.multi_put({"part:small": b"2", "part:large": large})
        polled.flush()
        pending.result()
    with pytest.raises(Error) as raised:
        client.multi_put({"part:large": large})
    assert raised.value.status == Status.INVALID
