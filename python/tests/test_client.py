import asyncio
import ctypes
import math
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tessera import Action, AsyncClient, Client, Error, Item, OutcomeUnknown, Put, Status, _abi


def status_of(call: Callable[[], object]) -> Status:
    with pytest.raises(Error) as raised:
        call()
    assert raised.value.message
    return raised.value.status


def server_pids(cluster: Path) -> list[int]:
    return [int(file.read_text()) for file in sorted(cluster.glob("pids/memd-*.pid"))]


def freeze(pid: int) -> None:
    """Stops a process. Its other threads go on until the one that gets the signal has run, so this waits."""
    os.kill(pid, signal.SIGSTOP)
    threads = Path(f"/proc/{pid}/task")
    while any(stat.read_text().rpartition(") ")[2][0] != "T" for stat in threads.glob("*/stat")):
        time.sleep(0.001)


def test_structs_and_statuses_match_the_c_header() -> None:
    checks = [f"TESSERA_{status.name} == {status.value}" for status in Status]
    for struct in (_abi.Request, _abi.Entry, _abi.Result, _abi.Options, _abi.PollOptions, _abi.Stats):
        name = f"tessera_{struct.__name__.lower().replace('poll', 'poll_')}"
        checks.append(f"sizeof({name}) == {ctypes.sizeof(struct)}")
        for field, *_ in struct._fields_:
            member = f"version.{field}" if field in ("slot", "number") else field
            member = member if struct is _abi.PollOptions else member.replace("_size", ".size")
            checks.append(f"offsetof({name}, {member}) == {getattr(struct, field).offset}")
    source = "#include <tessera/tessera.h>\n" + "".join(f'_Static_assert({c}, "");\n' for c in checks)
    include = Path(__file__).parents[2] / "include"
    subprocess.run(
        ["clang-19", "-fsyntax-only", f"-I{include}", "-xc", "-"], input=source, text=True, check=True
    )


@pytest.mark.parametrize("size", [0, 1, 1200, 4 << 20])
def test_bytes_come_back_unchanged(client: Client, size: int) -> None:
    key, value = b"bytes\0\xff", random.Random(size).randbytes(size)
    assert client.put(key, value)
    assert client.get(bytearray(key)) == value
    assert client.delete(memoryview(key))
    assert client.get(key) is None
    assert not client.delete(key)


def test_conditions(client: Client) -> None:
    first = client.create("épée", "unsold")
    assert first and not client.create("épée", "again")
    assert client.get_item("épée".encode()) == Item(b"unsold", first.version, None)
    second = client.put("épée", "ann", if_version=first.version)
    assert second and not client.put("épée", "bo", if_version=first.version)
    assert not client.delete("épée", if_version=first.version)
    assert client.delete("épée", if_version=second.version)


def test_batches_longer_than_the_limit_in_flight(client: Client) -> None:
    pairs = {f"batch:{i}": b"%d" % i for i in range(20_000)}
    client.multi_put(pairs)
    assert client.multi_get([*pairs, "batch:none"]) == [*pairs.values(), None]
    assert client.multi_get([]) == []
    assert {entry.key.decode(): entry.value for entry in client.scan("batch:", values=True)} == pairs


def test_a_request_id_applies_once(client: Client) -> None:
    assert client.increment("coins", -5, request_id="a") == -5
    client.increment("coins", -5, request_id="a")
    assert client.get("coins") == b"-5"
    assert client.put("coins", "0", request_id="a").repeated


def test_expiry(client: Client) -> None:
    assert client.ttl("brief") is None
    client.put("brief", "x", ttl=1000)
    assert 900 < (client.ttl("brief") or 0) <= 1001
    assert client.persist("brief") and client.ttl("brief") == math.inf
    assert client.expire("brief", 0.01)
    time.sleep(0.02)
    assert client.get("brief") is None and not client.expire("brief", 1)


def test_updates_from_many_threads_and_clients_all_count(client: Client, config: Path) -> None:
    def count(by: Client) -> bool:
        return by.update("tally", lambda item: (item.value if item else b"") + b"|").applied

    with Client(config) as other, ThreadPoolExecutor(4) as pool:
        assert all(pool.map(count, [client, other] * 200))
    assert not client.update("tally", lambda _: Action.KEEP)
    assert client.get("tally") == b"|" * 400
    assert client.update("tally", lambda _: Action.REMOVE)
    assert client.get("tally") is None


def test_an_update_function_that_fails_writes_nothing(client: Client) -> None:
    with pytest.raises(ZeroDivisionError):
        client.update("untouched", lambda _: str(1 // 0))
    assert client.get("untouched") is None


def test_only_the_last_run_of_an_update_counts(client: Client) -> None:
    def buy(item: Item | None) -> bytes:
        assert item
        if item.value == b"100":
            client.put("purse", "10")
        if int(item.value) < 60:
            raise ValueError("too little gold")
        return b"%d" % (int(item.value) - 60)

    client.put("purse", "100")
    with pytest.raises(ValueError):
        client.update("purse", buy)
    assert client.get("purse") == b"10"
    client.put("purse", "70")
    assert client.update("purse", buy, request_id="order").repeated is False
    assert client.update("purse", buy, request_id="order").repeated
    assert client.get("purse") == b"10"


def test_every_write_takes_conditions_and_expiries(client: Client) -> None:
    assert not client.put("options", "1", if_present=True)
    assert client.increment("options", ttl=1000) == 1 and 900 < (client.ttl("options") or 0) <= 1001
    assert client.put("options", "5", if_present=True, keep_ttl=True) and client.ttl("options") != math.inf
    assert client.update("options", lambda _: "6", ttl=50) and (client.ttl("options") or 0) <= 51
    assert client.update("options", lambda _: "7") and (client.ttl("options") or 0) <= 51
    assert client.expire("options", expires_at=4e9)
    item = client.get_item("options")
    assert item and item.expires_at == 4e9
    assert status_of(lambda: client.increment("options", if_absent=True)) == Status.CONFLICT
    assert status_of(lambda: client.put("options", "x", ttl=1, keep_ttl=True)) == Status.INVALID
    with pytest.raises(TypeError):
        client.put("options", "x", if_verison=item.version)  # type: ignore[call-arg]
    assert client.get("options") == b"7"


def test_polling_a_key_and_marking_an_absence(client: Client) -> None:
    version = client.put("polled", "1").version
    assert client.get_if_changed("polled", version) is None
    client.put("polled", "2")
    change = client.get_if_changed("polled", version)
    assert change and change.item and change.item.value == b"2"
    client.delete("polled")
    change = client.get_if_changed("polled", change.version)
    assert change and change.item is None
    mark = client.mark("polled", 60)
    assert client.put("polled", "3", if_version=mark) and not client.put("polled", "4", if_version=mark)


def test_submitted_operations_end_in_polls(config: Path) -> None:
    with Client(config, max_in_flight=16) as client:
        started = [
            client.submit.update("polled sum", lambda item: b"%d" % (int(item.value) + 1 if item else 1))
        ]
        started += [client.submit.put("polled order", str(n)) for n in range(100)]
        failing = client.submit.get("k" * 1025)
        assert client.get("polled nothing") is None
        ended = []
        while batch := client.poll(None):
            ended += batch
        assert len(ended) == 102 and all(pending.result() for pending in started)
        assert status_of(failing.result) == Status.INVALID
        assert client.multi_get(["polled sum", "polled order"]) == [b"1", b"99"]
        assert client.stats()["in_flight"] == 0


def test_asyncio(config: Path) -> None:
    async def main() -> None:
        async with AsyncClient(config, max_in_flight=64) as client:
            sums = await asyncio.gather(*(client.increment("async:sum") for _ in range(500)))
            assert sorted(sums) == list(range(1, 501))
            await asyncio.gather(
                *(
                    client.update("async:text", lambda item: (item.value if item else b"") + b"|")
                    for _ in range(20)
                )
            )
            found = {entry.key: entry.value async for entry in client.scan("async:", values=True)}
            assert found == {b"async:sum": b"500", b"async:text": b"|" * 20}
            assert await client.multi_get([]) == []
            with pytest.raises(Error):
                await client.get("k" * 1025)
            late = asyncio.ensure_future(client.put("async:late", "x"))
            await asyncio.sleep(0)
        with pytest.raises(OutcomeUnknown):
            await late

    asyncio.run(main())


def test_a_signal_ends_an_update_and_takes_no_result_from_others(client: Client) -> None:
    class TimeIsUp(Exception):
        pass

    armed = raised = False

    def on_alarm(*_: object) -> None:
        nonlocal raised
        if armed:
            raised = True
            raise TimeIsUp

    signal.signal(signal.SIGALRM, on_alarm)
    dice = random.Random(1)
    for n in range(500):
        armed = raised = False
        other = client.submit.increment("beside signals")
        try:
            armed = True
            signal.setitimer(signal.ITIMER_REAL, dice.uniform(1e-5, 6e-4))
            write = client.update(f"signalled:{n}", lambda _: "written")
            armed = False
            assert not raised and write and client.get(f"signalled:{n}") == b"written"
        except TimeIsUp:
            armed = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        assert client.poll(10) == [other] and other.result() == n + 1


def test_bad_input_is_refused(client: Client) -> None:
    client.put("word", "ten")
    assert status_of(lambda: client.get("k" * 1025)) == Status.INVALID
    assert status_of(lambda: client.put("word", bytes((4 << 20) + 1))) == Status.INVALID
    assert status_of(lambda: client.increment("word")) == Status.INVALID
    assert status_of(lambda: client.increment("number", 2**64 + 1)) == Status.INVALID
    for ttl in (0, -1, math.nan, math.inf, 1e30):
        assert status_of(lambda: client.put("word", "x", ttl=ttl)) == Status.INVALID
    with pytest.raises(TypeError):
        client.put("word", 5)  # type: ignore[arg-type]
    assert client.get("word") == b"ten"


def test_a_missing_file_and_a_closed_client_are_named(client: Client, tmp_path: Path) -> None:
    with pytest.raises(Error, match="none.toml"):
        Client(tmp_path / "none.toml")
    client.close()
    with pytest.raises(Error, match="closed"):
        client.get("k")


def test_a_forked_child_cannot_harm_its_parent(client: Client) -> None:
    client.put("forked", "parent")
    child = os.fork()
    if child == 0:
        try:
            client.put("forked", "child")
        except Error:
            client.close()
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert client.get("forked") == b"parent"


def test_a_count_is_exact_through_the_death_of_a_server(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml") as client:
        for i in range(400):
            if i == 200:
                os.kill(server_pids(own_cluster)[0], signal.SIGKILL)
            try:
                client.increment("count", request_id=str(i))
            except OutcomeUnknown:
                client.increment("count", request_id=str(i))
        assert client.get("count") == b"400"


def test_a_multi_get_that_fails_in_part_still_has_the_other_values(client: Client) -> None:
    client.put("readable", "1")
    with pytest.raises(Error) as raised:
        client.multi_get(["readable", "k" * 2000, "never written"])
    value, failure, absent = raised.value.results
    assert (value, failure.status, absent) == (b"1", Status.INVALID, None)


def test_an_interrupted_call_leaves_the_client_usable(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml") as client:
        client.multi_put({"a": "1", "b": "2"})
        for pid in server_pids(own_cluster):
            freeze(pid)
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            client.get("a")
        for pid in server_pids(own_cluster):
            os.kill(pid, signal.SIGCONT)
        assert client.get("b") == b"2"


def test_index_copy_bytes_is_still_accepted(config: Path) -> None:
    for size in (0, 1 << 30):
        with Client(config, index_copy_bytes=size) as client:
            client.put("sized", str(size))
            assert client.get("sized") == str(size).encode()
    with pytest.raises(Error, match="index_copy_bytes"):
        Client(config, index_copy_bytes=-1)


def test_a_function_sets_each_keys_type_and_expiry(client: Client) -> None:
    client.multi_put({"own:a": "1", "own:b": "2", "own:c": "3"}, ttl=1000)
    assert client.transact(["own:a", "own:b", "own:c"], lambda _: [Put("x", ttl=60), Put("y", type=7), "z"])
    assert 0 < (client.ttl("own:a") or 0) <= 60 < (client.ttl("own:c") or 0) <= 1000
    item = client.get_item("own:b")
    assert item and (item.value, item.type, item.expires_at) == (b"y", 7, None)
    assert client.update("own:b", lambda _: Put("w", expires_at=7e9))
    item = client.get_item("own:b")
    assert item and (item.value, item.type, item.expires_at) == (b"w", 0, 7e9)


def test_an_async_flush_ends_at_its_deadline_or_with_the_last_operation(own_cluster: Path) -> None:
    async def shut_down() -> None:
        async with AsyncClient(own_cluster / "cluster.toml", timeout=60) as client:
            assert await client.flush(0) == 0
            await client.put("saved", "0")
            assert client.open_error() is None
            for pid in server_pids(own_cluster):
                freeze(pid)
            saving = asyncio.create_task(client.update("saved", lambda _: "1"))
            assert await client.flush(0.05) == 1
            for pid in server_pids(own_cluster):
                os.kill(pid, signal.SIGCONT)
            assert await client.flush(60) == 0
            assert saving.result()

    asyncio.run(shut_down())


def test_an_open_in_the_background_says_why_it_failed(config: Path, tmp_path: Path) -> None:
    (tmp_path / "cluster.toml").write_text(config.read_text())
    (tmp_path / "secret").write_text("the secret of last year")
    with Client(tmp_path / "cluster.toml", open_in_background=True) as client:
        assert status_of(lambda: client.get("k")) == Status.DENIED
        error = client.open_error()
        assert error and error.status == Status.DENIED and "secret" in error.message
        assert client.stats()["failed"] == 1
