"""The client whose calls block, or are submitted and polled."""

import functools
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack

from . import _operations
from ._operations import Operation
from ._options import ClientOptions, Config, open_session, stats_of
from ._requests import Data
from ._results import Entry, Error, OutcomeUnknown, Status
from ._session import Call, Session

T = TypeVar("T")
P = ParamSpec("P")


class Pending(Generic[T]):
    """An operation that was submitted. Client.poll returns it once it has ended."""

    def __init__(self, operation: Operation[T]) -> None:
        self.tag: Any = None
        """The caller's to set."""
        self._operation = operation
        self._call: Call | None = None
        self._outcome: tuple[T] | BaseException | None = None

    def done(self) -> bool:
        return self._outcome is not None

    def result(self) -> T:
        """Returns or raises what the blocking call would have."""
        if self._outcome is None:
            raise Error(Status.INVALID, "the operation has not ended; poll the client")
        if isinstance(self._outcome, BaseException):
            raise self._outcome
        return self._outcome[0]


def _submitted(
    operation: Callable[Concatenate[Session, P], Operation[T]],
) -> Callable[Concatenate["Submitter", P], Pending[T]]:
    @functools.wraps(operation)
    def method(self: "Submitter", /, *arguments: P.args, **keywords: P.kwargs) -> Pending[T]:
        pending = Pending(operation(self._session, *arguments, **keywords))
        self._start(pending, next(pending._operation))
        return pending

    return method


class Submitter:
    """The operations of a Client, in a form that never blocks. Each returns a Pending."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._ready: deque[Pending[Any]] = deque()  # Their calls have ended.
        self._ended: list[Pending[Any]] = []

    get = _submitted(_operations.get)
    get_item = _submitted(_operations.get_item)
    get_if_changed = _submitted(_operations.get_if_changed)
    multi_get = _submitted(_operations.multi_get)
    put = _submitted(_operations.put)
    multi_put = _submitted(_operations.multi_put)
    create = _submitted(_operations.create)
    delete = _submitted(_operations.delete)
    increment = _submitted(_operations.increment)
    expire = _submitted(_operations.expire)
    persist = _submitted(_operations.persist)
    ttl = _submitted(_operations.ttl)
    mark = _submitted(_operations.mark)
    update = _submitted(_operations.update)
    commit = _submitted(_operations.commit)
    snapshot = _submitted(_operations.snapshot)
    transact = _submitted(_operations.transact)
    scan_page = _submitted(_operations.scan_page)
    erase_group = _submitted(_operations.erase_group)
    delete_prefix = _submitted(_operations.delete_prefix)
    acquire_lease = _submitted(_operations.acquire_lease)
    renew_lease = _submitted(_operations.renew_lease)
    release_lease = _submitted(_operations.release_lease)

    def _start(self, pending: Pending[Any], call: Call) -> None:
        pending._call = call
        call.on_end = functools.partial(self._ready.append, pending)
        self._session.start(call)

    def _advance(self, pending: Pending[Any]) -> None:
        call = pending._call
        if pending.done() or call is None or not call.ended():
            return
        # This stands if a signal's exception ends the step half-way.
        pending._outcome = OutcomeUnknown(Status.UNKNOWN, "a signal interrupted the operation")
        self._ended.append(pending)
        try:
            following = _operations.advance(pending._operation, call)
        except StopIteration as end:
            pending._outcome = (end.value,)
        except Exception as failure:
            pending._outcome = failure
        else:
            self._start(pending, following)
            pending._outcome = None
            self._ended.pop()

    def _poll(self, wait: float | None) -> list[Pending[Any]]:
        deadline = time.monotonic() + (wait or 0)
        while True:
            left_us = int((deadline - time.monotonic()) * 1e6) if wait is not None else 10**9
            waits = left_us > 0 and not self._ready and not self._ended and not self._session.idle()
            self._session.pump(left_us if waits else 0)
            while self._ready:
                self._advance(self._ready[0])
                self._ready.popleft()
            if self._ended or left_us <= 0 or self._session.idle():
                ended, self._ended = self._ended, []
                return ended


def _blocking(
    operation: Callable[Concatenate[Session, P], Operation[T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(operation)
    def method(self: "Client", /, *arguments: P.args, **keywords: P.kwargs) -> T:
        steps = operation(self._session, *arguments, **keywords)
        call = next(steps)
        while True:
            self._session.run(call)
            try:
                call = _operations.advance(steps, call)
            except StopIteration as end:
                result: T = end.value
                return result

    return method


class Client:
    """A connection to a cluster. Threads may share its blocking calls.

    Keys and values are bytes; a str is sent as UTF-8. Times are in seconds. An absent key and a false
    condition are ordinary results. Anything else raises Error, or OutcomeUnknown.
    """

    def __init__(self, config: Config = None, **options: Unpack[ClientOptions]) -> None:
        """Connects. `config` defaults to $TESSERA_CONFIG."""
        self._session = open_session(config, **options)
        self.submit = Submitter(self._session)
        """client.submit.get(key) starts what client.get(key) does. One thread submits and polls."""

    def close(self) -> None:
        self._session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    get = _blocking(_operations.get)
    get_item = _blocking(_operations.get_item)
    get_if_changed = _blocking(_operations.get_if_changed)
    multi_get = _blocking(_operations.multi_get)
    put = _blocking(_operations.put)
    multi_put = _blocking(_operations.multi_put)
    create = _blocking(_operations.create)
    delete = _blocking(_operations.delete)
    increment = _blocking(_operations.increment)
    expire = _blocking(_operations.expire)
    persist = _blocking(_operations.persist)
    ttl = _blocking(_operations.ttl)
    mark = _blocking(_operations.mark)
    update = _blocking(_operations.update)
    commit = _blocking(_operations.commit)
    snapshot = _blocking(_operations.snapshot)
    transact = _blocking(_operations.transact)
    scan_page = _blocking(_operations.scan_page)
    erase_group = _blocking(_operations.erase_group)
    delete_prefix = _blocking(_operations.delete_prefix)
    acquire_lease = _blocking(_operations.acquire_lease)
    renew_lease = _blocking(_operations.renew_lease)
    release_lease = _blocking(_operations.release_lease)

    def scan(self, prefix: Data = b"", *, values: bool = False, group: Data | None = None) -> Iterator[Entry]:
        """The keys that start with `prefix`, in no order. One that is always there comes at least once."""
        cursor = 0
        while True:
            entries, cursor = self.scan_page(prefix, cursor, values=values, group=group)
            yield from entries
            if cursor == 0:
                return

    def poll(self, wait: float | None = 0) -> list[Pending[Any]]:
        """Sends, receives, and returns submitted operations that have ended. Their functions run here.

        It waits up to `wait` for the first, and with None for as long as any is in flight.
        """
        return self.submit._poll(wait)

    def flush(self, timeout: float) -> int:
        """Waits at most `timeout` for every submitted operation to end, and returns how many have not.

        The next poll returns those that have.
        """
        deadline = time.monotonic() + timeout
        ended: list[Pending[Any]] = []
        try:
            while (self.submit._ready or not self._session.idle()) and (
                left := deadline - time.monotonic()
            ) > 0:
                ended += self.poll(left)
        finally:
            self.submit._ended[:0] = ended
        return self._session.unfinished() + len(self.submit._ready)

    def open_status(self) -> Status:
        """After an open in the background, this is BUSY at first, and then tells of the latest attempt."""
        return self._session.open_status()

    def open_error(self) -> Error | None:
        """Says why the client has not connected, or is None once it has."""
        return self._session.open_error()

    def time(self) -> float:
        """The cluster's Unix time, by which keys expire."""
        return self._session.time()

    def fileno(self) -> int:
        """For an event loop: poll when this is readable, after submitting, and when poll_due has passed."""
        return self._session.fd()

    def poll_due(self) -> float | None:
        return 0.0 if self.submit._ready or self.submit._ended else self._session.poll_due()

    def stats(self) -> dict[str, int | list[int]]:
        """The fields of tessera_stats."""
        return stats_of(self._session)
