"""Keeps errors and signals from ending a batch before it has told of every payment."""

import signal
import threading
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Self, TypeVar

T = TypeVar("T")
Handler = Callable[[int, FrameType | None], object]


class Failures:
    """Raises the first of them when its block ends.

    A signal's handler may raise between any two instructions, and so drop an outcome on its way to the caller.
    Within the block handlers still run at once, and what they raise is kept.
    """

    def __init__(self) -> None:
        self.first: BaseException | None = None
        self.was_signalled = False
        self._may_interrupt = False
        self._handlers: dict[int, tuple[Handler, Handler]] = {}

    def __enter__(self) -> Self:
        if threading.current_thread() is threading.main_thread():
            self._may_interrupt = True
            for number in signal.valid_signals():
                if callable(theirs := signal.getsignal(number)):
                    self._handlers[number] = (theirs, ours := partial(self._handle, theirs))
                    signal.signal(number, ours)
            self._may_interrupt = False
        return self

    def __exit__(self, *_: object) -> None:
        self._may_interrupt = True
        for number, (theirs, ours) in self._handlers.items():
            if signal.getsignal(number) is ours:
                signal.signal(number, theirs)
        if self.first is not None:
            raise self.first

    def call(self, work: Callable[[], T], *, may_interrupt: bool = False) -> T | None:
        """None if it fails. With `may_interrupt`, a signal's handler can fail it."""
        try:
            try:
                self._may_interrupt = may_interrupt
                return work()
            finally:
                self._may_interrupt = False
        except BaseException as error:
            self._keep(error)
            return None

    def _keep(self, error: BaseException) -> None:
        if self.first is None:
            self.first = error

    def _handle(self, handler: Handler, number: int, frame: FrameType | None) -> None:
        try:
            handler(number, frame)
        except BaseException as error:
            self.was_signalled = True
            if self._may_interrupt:
                raise
            self._keep(error)
