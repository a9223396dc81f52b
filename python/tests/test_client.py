import asyncio
import contextlib
import ctypes
import math
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from tessera import (
    Action,
    AsyncClient,
    Client,
    Error,
    Expiring,
    IdSpent,
    Item,
    OutcomeUnknown,
    Repeat,
    Status,
    Step,
    _abi,
    _in_line,
)
from tessera import _operations, _pump
from tessera._connection import Connection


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
    deadline = time.monotonic() + 60
    stats = list(Path(f"/proc/{pid}/task").glob("*/stat"))
    while any(stat.read_text().rpartition(") ")[2][0] != "T" for stat in stats):
        assert time.monotonic() < deadline, f"process {pid} has not stopped"
        time.sleep(0.001)


@contextlib.contextmanager
def frozen(cluster: Path) -> Iterator[None]:
    for pid in server_pids(cluster):
        freeze(pid)
    try:
        yield
    finally:
        thaw(cluster)


def thaw(cluster: Path) -> None:
    for pid in server_pids(cluster):
        os.kill(pid, signal.SIGCONT)


def soon(handler: Callable[[], object]) -> None:
    """Runs it as a signal handler, in a call that waits for frozen servers."""
    signal.signal(signal.SIGALRM, lambda *_: handler())
    signal.setitimer(signal.ITIMER_REAL, 0.2)


def test_structs_and_statuses_match_the_c_header() -> None:
    checks = [f"TESSERA_{status.name} == {status.value}" for status in Status]
    for struct in (_abi.Item, _abi.Request, _abi.Entry, _abi.Result, _abi.Options, _abi.Stats):
        name = f"tessera_{struct.__name__.lower()}"
        checks.append(f"sizeof({name}) == {ctypes.sizeof(struct)}")
        for field, *_ in struct._fields_:
            member = f"version.{field}" if field in ("slot", "number") else field.replace("_size", ".size")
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


def test_marks_polls_and_the_options_of_any_write(client: Client) -> None:
    mark = client.mark("plot", 60)
    assert not client.put("plot", "0", if_present=True)
    built = client.put("plot", "1", if_version=mark, expires_at=client.time() + 1000)
    assert built and client.get_if_changed("plot", built.version) is None
    assert status_of(lambda: client.increment("plot", if_absent=True)) == Status.CONFLICT
    assert client.put("plot", "2", keep_ttl=True) and 900 < (client.ttl("plot") or 0) <= 1001
    change = client.get_if_changed("plot", built.version)
    assert change and change.item and change.item.value == b"2"
    assert not client.expire("plot", 5, if_version=built.version)
    assert client.update("plot", lambda _: Expiring("3", None)) and client.ttl("plot") == math.inf
    assert status_of(lambda: client.put("plot", "4", ttl=1, keep_ttl=True)) == Status.INVALID
    assert status_of(lambda: client.get("plot", timeout=0)) == Status.INVALID
    pytest.raises(TypeError, client.put, "plot", "4", tll=1)


def test_a_declined_request_id_stays_declined(client: Client) -> None:
    assert not client.update("declined", lambda _: Action.DECLINE, request_id="order")
    assert not client.put("declined", "v", request_id="order")
    assert not client.update("declined", lambda _: "v", request_id="order") and client.get("declined") is None


def test_batches_longer_than_the_limit_in_flight(client: Client) -> None:
    pairs = {f"batch:{i}": b"%d" % i for i in range(20_000)}
    client.multi_put(pairs)
    assert client.multi_get([*pairs, "batch:none"]) == [*pairs.values(), None]
    assert client.multi_get([]) == []
    assert {entry.key.decode(): entry.value for entry in client.scan("batch:", values=True)} == pairs


def test_a_request_id_applies_once(client: Client) -> None:
    assert client.increment("coins", -5, request_id="a") == -5
    assert client.increment("coins", -5, request_id="a") == -5
    assert client.increment("coins", -5, request_id="b") == -10
    assert client.increment("coins", -5, request_id="a") is Repeat.REPEATED
    pytest.raises(IdSpent, client.increment, "coins", 5, request_id="a")
    pytest.raises(IdSpent, client.put, "coins", "0", request_id="a")
    pytest.raises(IdSpent, client.update, "coins", lambda _: "0", request_id="a")
    assert client.get("coins") == b"-10"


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
        client.update("purse", buy, request_id="order")
    assert client.get("purse") == b"10"
    client.put("purse", "70", ttl=1000)
    assert client.update("purse", buy, request_id="order").repeated is False
    assert client.update("purse", buy, request_id="order").repeated
    assert client.update("purse", lambda _: Action.KEEP, request_id="order").repeated
    assert client.get("purse") == b"10" and 0 < (client.ttl("purse") or 0) <= 1001


@pytest.mark.parametrize("end", [b"mine", Action.KEEP, Action.REMOVE, ValueError, KeyboardInterrupt])
def test_an_update_that_keeps_losing_waits_in_line(client: Client, end: Any) -> None:
    runs = []

    def lose_three_times(item: Item | None) -> Any:
        runs.append((item and item.value, bool(_in_line._running)))
        if len(runs) <= 3:
            client.put("contested", str(len(runs)), ttl=1000)
            return b"lost"
        if isinstance(end, type):
            raise end
        return end

    client.put("contested", "0")
    if isinstance(end, type):
        with pytest.raises(end):
            client.update("contested", lose_three_times)
    else:
        assert client.update("contested", lose_three_times).applied == (end is not Action.KEEP)
    assert runs[3] == (b"3", True)
    assert client.get("contested") == {b"mine": b"mine", Action.REMOVE: None}.get(end, b"3")
    assert client.ttl("contested") != math.inf


@pytest.mark.parametrize("writes", [False, True])
@pytest.mark.parametrize("by_another_thread", [False, True])
def test_a_function_in_line_may_wait_for_the_client(
    config: Path, writes: bool, by_another_thread: bool
) -> None:
    runs = []

    def buy(_: Item | None) -> bytes:
        runs.append(bool(_in_line._running))
        if len(runs) <= 3:
            client.increment("wallet", 1)
        elif by_another_thread:
            pool.submit(look_up_price).result(timeout=30)
        else:
            look_up_price()
        return b"paid"

    def look_up_price() -> object:
        return client.put("price", "10") if writes else client.get("price")

    with Client(config) as client, ThreadPoolExecutor(1) as pool:
        client.put("wallet", "0")
        assert client.update("wallet", buy) and client.get("wallet") == b"paid"
    assert runs == [False, False, False, True] + [False] * by_another_thread


@pytest.mark.parametrize("interrupted", [False, True])
def test_an_update_in_line_keeps_its_place_while_its_function_waits_in_line(
    config: Path, monkeypatch: pytest.MonkeyPatch, interrupted: bool
) -> None:
    in_line: dict[str, list[int]] = {"purse": [], "stock": []}
    ended, run = [], Connection.run

    def slow_to_end(connection: Connection, requests: list[_abi.Request], *rest: Any) -> Any:
        answer = run(connection, requests, *rest)
        if (requests[0].op, requests[0].key) == (_abi.UPDATE, b"stock"):
            time.sleep(0.5)
            ended.append("stock")
        return answer

    def lose_three_times(key: str) -> bool:
        in_line[key].append(len(_in_line._running))
        return len(in_line[key]) <= 3 and bool(client.increment(key, 1))

    def take(_: Item | None) -> bytes:
        if not lose_three_times("stock"):
            client.put("receipt", "1")
            if interrupted:
                raise KeyboardInterrupt
        return b"taken"

    def buy(_: Item | None) -> bytes:
        if not lose_three_times("purse") and len(in_line["purse"]) == 4:
            client.update("stock", take)
        return b"paid"

    monkeypatch.setattr(Connection, "run", slow_to_end)
    with Client(config, timeout=30) as client:
        client.multi_put({"purse": "0", "stock": "0"})
        with contextlib.suppress(KeyboardInterrupt):
            client.update("purse", buy)
        expected = [b"3", b"3"] if interrupted else [b"paid", b"taken"]
        assert client.multi_get(["purse", "stock"]) == expected and ended
    assert in_line == {"purse": [0, 0, 0, 1], "stock": [1, 1, 1, 2]}


@pytest.mark.parametrize("end", [OutcomeUnknown, KeyboardInterrupt])
@pytest.mark.parametrize("in_doubt", ["before", "inside"])
def test_a_write_in_doubt_keeps_its_key_on_its_connection(
    config: Path, monkeypatch: pytest.MonkeyPatch, in_doubt: str, end: type[BaseException]
) -> None:
    writers: list[Connection] = []
    runs, run = [], Connection.run

    def recording(connection: Connection, requests: list[_abi.Request], *rest: Any) -> Any:
        ended = run(connection, requests, *rest)
        writers.extend(connection for each in requests if each.op != _abi.GET and each.key == b"audit")
        if requests[0].value != b"in doubt":
            return ended
        if end is KeyboardInterrupt:
            raise end
        return {}, [OutcomeUnknown(Status.UNKNOWN, "as scripted")]

    def write(when: str) -> None:
        if when == in_doubt:
            pytest.raises(end, client.put, "audit", "in doubt")
        else:
            client.put("audit", when)

    def buy(_: Item | None) -> bytes:
        runs.append(bool(_in_line._running))
        if len(runs) <= 3:
            client.increment("till", 1)
        elif len(runs) == 4:
            write("inside")
        return b"paid"

    monkeypatch.setattr(Connection, "run", recording)
    with Client(config) as client:
        client.put("till", "0")
        write("before")
        assert client.update("till", buy) and runs[3]
        client.multi_put({"till": "empty", "audit": "after"})
        assert client.multi_get(["till", "audit"]) == [b"empty", b"after"]
    assert len(writers) == 3 and len(set(writers[in_doubt == "inside" :])) == 1


def test_a_function_in_line_does_not_open_a_file_that_has_changed(config: Path) -> None:
    copy = config.with_name("copy.toml")
    runs: list[object] = []
    copy.write_text(config.read_text())

    def buy(_: Item | None) -> bytes:
        runs.append(client.increment("tab", 1) if len(runs) < 3 else client.put("note", "x"))
        return b"paid"

    with Client(copy) as client:
        copy.write_text("another cluster's")
        client.put("tab", "0")
        assert client.update("tab", buy) and client.get("note") == b"x"


def test_a_signal_ends_an_update(client: Client) -> None:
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
        try:
            armed = True
            signal.setitimer(signal.ITIMER_REAL, dice.uniform(1e-5, 6e-4))
            write = client.update(f"signalled:{n}", lambda _: "written")
            armed = False
            assert not raised and write and client.get(f"signalled:{n}") == b"written"
        except TimeIsUp:
            armed = False
        signal.setitimer(signal.ITIMER_REAL, 0)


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


def test_an_interrupted_call_leaves_the_client_usable(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml") as client:
        client.multi_put({"a": "1", "b": "2"})
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with frozen(own_cluster), pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            client.get("a")
        assert client.get("b") == b"2"


def test_a_signal_handler_may_use_and_close_the_client_that_it_interrupted(own_cluster: Path) -> None:
    def save_and_close() -> None:
        thaw(own_cluster)
        assert client.put("saved", "yes")
        client.close()

    client = Client(own_cluster / "cluster.toml")
    with frozen(own_cluster):
        soon(save_and_close)
        assert client.increment("gold", request_id="once") == 1
    assert status_of(lambda: client.get("gold")) == Status.INVALID
    with Client(own_cluster / "cluster.toml") as other:
        assert other.multi_get(["saved", "gold"]) == [b"yes", b"1"]


def test_a_signal_handlers_error_leaves_the_interrupted_write_unknown(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml") as client, Client(own_cluster / "cluster.toml") as other:
        with frozen(own_cluster), pytest.raises(OutcomeUnknown):
            soon(lambda: other.get("k" * 1025))
            client.increment("gold")


@pytest.mark.parametrize("commits", [False, True])
def test_a_function_in_line_settles_an_unknown_put_on_its_connection(
    own_cluster: Path, commits: bool
) -> None:
    in_line = []

    def buy(_: Item | None) -> bytes:
        in_line.append(bool(_in_line._running))
        if len(in_line) <= 3:
            client.increment("wallet")
        elif commits:
            client.commit([Step.put("price", "10"), Step.delete("bag")])
        else:
            client.get("bag")
        return b"paid"

    with Client(own_cluster / "cluster.toml") as client:
        client.put("bag", "empty")
        with frozen(own_cluster), pytest.raises(OutcomeUnknown):
            client.put("bag", "sword", timeout=0.05)
        assert client.update("wallet", buy)
    # The update has let go of the connection that made the put.
    assert in_line == [False, False, False, True, False]


def test_an_interrupted_commit_precedes_the_next_write(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml") as client:
        client.multi_put({"position": "town", "bag": ""})
        with frozen(own_cluster), pytest.raises(ZeroDivisionError):
            soon(lambda: 1 / 0)
            client.commit([Step.put("position", "shop"), Step.put("bag", "apple")])
        client.put("bag", "sword")
        client.flush()
        assert client.multi_get(["position", "bag"]) == [b"shop", b"sword"]


@pytest.mark.parametrize("reads_first", [False, True])
def test_the_next_call_completes_an_interrupted_addition(own_cluster: Path, reads_first: bool) -> None:
    with Client(own_cluster / "cluster.toml") as client:
        with frozen(own_cluster):
            with pytest.raises(ZeroDivisionError):
                soon(lambda: 1 / 0)
                client.add_to_counter("kills", 5, timeout=2)
            with pytest.raises(Error):
                client.add_to_counter("kills", 100, timeout=2.5)
        assert not reads_first or client.get_counter("kills") == 5
        client.add_to_counter("kills", 1)
        client.add_to_counter("kills", 1)
        assert client.get_counter("kills") == 7


def test_an_abandoned_sync_holds_up_nothing(archived_cluster: Path) -> None:
    async def play() -> None:
        async with AsyncClient(archived_cluster / "cluster.toml") as awaited:
            await awaited.put("bag", "apple")
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(awaited.sync("bag", timeout=60), 0.2)
            assert await awaited.put("bag", "sword")

    for file in archived_cluster.glob("pids/archiver-*.pid"):
        freeze(int(file.read_text()))
    asyncio.run(play())
    with Client(archived_cluster / "cluster.toml") as client:
        with pytest.raises(ZeroDivisionError):
            soon(lambda: 1 / 0)
            client.sync("bag", timeout=60)
        assert client.get("bag") == b"sword"


def test_a_cancelled_write_holds_up_only_its_own_keys(config: Path) -> None:
    async def play() -> None:
        async with AsyncClient(config) as client:
            # It stands for a write whose shard is silent.
            stuck = _pump.Pending(_operations.put("h:silent", "old"))
            client._pump.unfinished.add(stuck)
            client._pump.note_cancelled(stuck)
            waiting = asyncio.create_task(client.put("h:silent", "new", timeout=60))
            save = asyncio.create_task(client.put("h:healthy", "old"))
            await asyncio.sleep(0)
            save.cancel()
            assert await client.put("h:healthy", "new") and not waiting.done()
            client._pump.unfinished.discard(stuck)
            assert await waiting

    asyncio.run(play())


def test_a_cancelled_commit_precedes_the_next_write(config: Path) -> None:
    async def play() -> None:
        async with AsyncClient(config) as client:
            await client.put("c:bag", "")
            save = asyncio.create_task(
                client.commit([Step.put("c:position", "shop"), Step.put("c:bag", "apple")])
            )
            await asyncio.sleep(0)
            save.cancel()
            await client.put("c:bag", "sword")
            await client.flush()
            assert await client.multi_get(["c:position", "c:bag"]) == [b"shop", b"sword"]

    asyncio.run(play())


def test_a_cancelled_delete_by_prefix_precedes_the_next_write(config: Path) -> None:
    async def play() -> None:
        async with AsyncClient(config) as client:
            keys = [f"round:{number}" for number in range(2000)]
            await client.multi_put([(key, "old") for key in keys])
            clearing = asyncio.create_task(client.delete_prefix("round:"))
            await asyncio.sleep(0)
            clearing.cancel()
            await asyncio.wait([clearing])
            await client.multi_put([(key, "new") for key in keys])
            await client.flush()
            assert await client.multi_get(keys) == [b"new"] * len(keys)

    asyncio.run(play())


def test_an_interrupted_delete_by_prefix_precedes_the_next_write(
    config: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(*_: object) -> int:
        raise KeyboardInterrupt

    with Client(config) as client:
        keys = [f"season:{number}" for number in range(2000)]
        client.multi_put([(key, "old") for key in keys])
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Connection, "poll", interrupt)
            client.delete_prefix("season:")
        client.multi_put([(key, "new") for key in keys])
        client.flush()
        assert client.multi_get(keys) == [b"new"] * len(keys)


def test_a_delete_by_prefix_that_stops_midway_is_unknown(
    config: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def page(_client: Client, _prefix: str, cursor: int = 0) -> tuple[int, int]:
        if cursor:
            raise Error(Status.UNAVAILABLE, "the second shard is silent")
        return 3, 1

    monkeypatch.setattr(Client, "delete_prefix_page", page)
    with Client(config) as client, pytest.raises(OutcomeUnknown, match="changed 3 keys"):
        client.delete_prefix("match:")


def test_a_batch_that_is_held_back_ends_near_its_timeout(own_cluster: Path) -> None:
    with Client(own_cluster / "cluster.toml", timeout=0.5) as client, frozen(own_cluster):
        began = time.monotonic()
        with pytest.raises(Error):
            client.multi_put([("one key", bytes(1 << 20))] * 200)
        assert time.monotonic() - began < 10


def test_index_copy_bytes_is_still_accepted(config: Path) -> None:
    for size in (0, 1 << 30):
        with Client(config, index_copy_bytes=size) as client:
            client.put("sized", str(size))
            assert client.get("sized") == str(size).encode()
    with pytest.raises(Error, match="index_copy_bytes"):
        Client(config, index_copy_bytes=-1)


def test_a_sync_puts_the_value_on_both_disks(client: Client, archived_cluster: Path) -> None:
    assert status_of(lambda: client.sync("key")) == Status.INVALID
    with Client(archived_cluster / "cluster.toml") as archived:
        archived.put("key", "a synced sword")
        archived.sync("key")
    files = archived_cluster.glob("archive/archiver-*/*/shard-*")
    assert sum(b"a synced sword" in file.read_bytes() for file in files) == 2
