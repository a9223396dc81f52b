"""What signal handlers, other threads, long waits and the program's end may do to a call."""

import asyncio
import contextlib
import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from test_client import frozen, status_of

from tessera import Action, AsyncClient, Client, Error, Item, OutcomeUnknown, PolledClient, Status, Step
from tessera import _abi, _backlog, _connection, _in_line
from tessera._connection import Connection


@contextlib.contextmanager
def signal_at(step: int, handler: Callable[[], object]) -> Iterator[list[int]]:
    """Runs the handler where Python could, at that step of the package's code. The list shows if it did."""
    steps, struck = itertools.count(), list[int]()

    def profile(frame: FrameType, event: str, _: object) -> None:
        if frame.f_globals.get("__package__") == "tessera" and event in ("call", "c_return"):
            if next(steps) == step:
                struck.append(step)
                handler()

    sys.setprofile(profile)
    try:
        yield struck
    finally:
        sys.setprofile(None)


def refuse() -> None:
    raise Error(Status.INVALID, "of the handler")


def add_one(item: Item | None) -> str:
    return str(int(item.value if item else 0) + 1)


@pytest.mark.parametrize("updates", [False, True])
def test_a_blocking_write_has_a_true_outcome_wherever_a_handler_raises(client: Client, updates: bool) -> None:
    for step in itertools.count():
        key, expected = f"struck:{updates}:{step}", {2}
        try:
            with signal_at(step, refuse) as struck:
                client.update(key, add_one) if updates else client.increment(key)
        except Error as error:
            expected = {1, 2} if isinstance(error, OutcomeUnknown) else {1}
        with ThreadPoolExecutor(1) as other:
            assert other.submit(client.increment, key).result() in expected
        if not struck:
            break


def test_a_polled_write_has_a_true_outcome_wherever_a_handler_raises(config: Path) -> None:
    with PolledClient(config) as client:
        for step in itertools.count():
            key, expected, first = f"struck:polled:{step}", {2}, None
            try:
                with signal_at(step, refuse) as struck:
                    first = client.increment(key)
                    client.flush()
            except Error as error:
                expected = {2} if first else {1, 2} if isinstance(error, OutcomeUnknown) else {1}
            second = client.increment(key)
            assert client.flush() == 0 and second.result() in expected and (not first or first.result() == 1)
            if not struck:
                break


def test_a_handler_may_start_an_operation_anywhere(config: Path) -> None:
    with PolledClient(config) as client:
        started = []
        for step in itertools.count():
            with signal_at(step, lambda: started.append(client.increment("struck:shared"))) as struck:
                started.append(client.increment("struck:shared"))
                client.flush()
            assert client.flush() == 0
            if not struck:
                break
        assert {each.result() for each in started} == set(range(1, len(started) + 1))


def test_asyncio_goes_on_wherever_a_handler_raises(config: Path) -> None:
    async def main() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        async with AsyncClient(config) as client:
            await client.get("opened")
            for step in itertools.count():
                key, expected = f"struck:async:{step}", {2}
                async with asyncio.timeout(30):
                    try:
                        with signal_at(step, refuse) as struck:
                            await client.increment(key)
                    except Error as error:
                        expected = {1, 2} if isinstance(error, OutcomeUnknown) else {1}
                    assert await client.increment(key) in expected
                if not struck:
                    break

    asyncio.run(main())


def test_functions_run_after_the_main_thread_has_returned(config: Path) -> None:
    program = f"""if True:
        import tessera, threading
        def game():
            threading.main_thread().join()
            with tessera.PolledClient({str(config)!r}) as client:
                update = client.update("late", lambda _: "v")
                client.flush()
                print(update.result().applied)
        threading.Thread(target=game).start()
    """
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).stdout == b"True\n"


def test_the_wait_for_a_shared_client_ends_at_the_deadline(client: Client) -> None:
    def hold(_: Connection) -> Status:
        return other.submit(status_of, lambda: client.put("shared", "v", timeout=0.01)).result(30)

    with ThreadPoolExecutor(1) as other:
        assert client._use(hold) == Status.UNAVAILABLE
    assert client.get("shared") is None


def test_two_threads_that_poll_get_each_result_once(config: Path) -> None:
    def switch(frame: FrameType, *_: object) -> Any:
        frame.f_trace_opcodes = True
        if frame.f_code.co_name in ("poll", "take_ended") and next(steps) == step:
            other.start()
            other.join(0.01)
        return switch

    with PolledClient(config) as client:
        for step in itertools.count():
            ended: list[Any] = []
            other = threading.Thread(target=lambda: ended.extend(client.poll()))
            nothing = client.multi_get([])
            steps = itertools.count()
            sys.settrace(switch)
            ended.extend(client.poll())
            sys.settrace(None)
            if other.ident is None:
                break
            other.join()
            assert ended == [nothing]


def test_an_id_grows_old_while_its_call_reads(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    def slowly(change: str) -> str:
        time.sleep(0.2)
        return change

    monkeypatch.setattr(_connection, "_LONGEST_WAIT_WITH_ID_S", 0.1)
    assert (
        status_of(lambda: client.update("old", lambda _: slowly("v"), request_id="1")) == Status.UNAVAILABLE
    )
    pytest.raises(Error, client.transact, ["old"], lambda _: [slowly("v")], request_id="1")
    assert client.get("old") is None


@pytest.mark.parametrize("alone", [False, True])
def test_a_function_runs_only_once_an_unknown_write_is_settled(
    client: Client, monkeypatch: pytest.MonkeyPatch, alone: bool
) -> None:
    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknown):
        patch.setattr(Connection, "run", lambda *_: ({}, [OutcomeUnknown(Status.UNKNOWN, "as scripted")]))
        client.put("doubt", "v") if alone else client.commit([Step.get("first"), Step.put("doubt", "v")])
    writes = []

    def keep(_: Item | None) -> Action:
        writes.append(client.stats()["writes"])
        return Action.KEEP

    assert not client.update("doubt", keep) and writes == [1]


def test_an_exception_on_a_stale_view_does_not_count(client: Client, config: Path) -> None:
    def engrave(_: list[Item | None]) -> list[str]:
        in_line.append(bool(_in_line._running))
        if len(in_line) <= 4:
            rival.increment("torn:bag")
        if len(in_line) == 4:
            raise ValueError("the sword is in neither")
        return ["sword", "empty"]

    in_line: list[bool] = []
    with Client(config) as rival:
        assert client.transact(["torn:bag", "torn:bank"], engrave) and in_line[3]


@pytest.mark.parametrize("io_thread", [False, True])
def test_a_shards_refusal_names_it(own_cluster: Path, io_thread: bool) -> None:
    def flood(connection: Connection) -> Error:
        while not (refusal := connection.submit(Step.put("large", bytes(1 << 20))._raw, 600)):
            connection.poll(20_000)
        return refusal

    with Client(own_cluster / "cluster.toml", io_thread=io_thread) as client, frozen(own_cluster):
        assert _backlog._SHARD.match(client._use(flood).message)


def test_held_requests_start_in_order_of_age(config: Path) -> None:
    with PolledClient(config, max_in_flight=1, timeout=600) as client:
        started = [client.put(f"aged:{n}", "v") for n in range(200)]
        ended: list[Any] = []
        while len(ended) < 200:
            ended += client.poll(None)
            started.append(client.put(f"aged:{len(started)}", "v"))
        assert ended == started[: len(ended)]


def test_trades_that_wait_for_one_key_leave_no_poll_idle(config: Path) -> None:
    with PolledClient(config, max_in_flight=1, timeout=600) as client:
        trades = [client.commit([Step.put(f"buyer:{n}", "v"), Step.increment("shop")]) for n in range(300)]
        while not trades[-1].done():
            assert client.stats()["in_flight"] == 1
            client.poll(None)


def test_a_key_that_is_refused_holds_up_no_other(config: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def submit(
        connection: Connection, request: _abi.Request, seconds_left: float, *rest: Any
    ) -> Error | None:
        busy = request.key.startswith(b"stuck") and seconds_left > 0
        return (
            Error(Status.BUSY, "shard 1: as scripted")
            if busy
            else real(connection, request, seconds_left, *rest)
        )

    real = Connection.submit
    monkeypatch.setattr(Connection, "submit", submit)
    with PolledClient(config, timeout=600) as client:
        client.multi_put((f"stuck:{n}", "v") for n in range(500))
        behind = client.commit([Step.put("stuck:1", "v"), Step.put("behind", "1")]), client.put("behind", "2")
        hasty, healthy = client.put("stuck:0", "v", timeout=0.01), client.put("healthy", "v")
        while not (hasty.done() and healthy.done()):
            assert client.poll(30)
        assert healthy.result() and status_of(hasty.result) == Status.UNAVAILABLE
        assert not behind[0].done() and not behind[1].done()
