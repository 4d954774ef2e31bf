"""An HTTP answer with a deadline and a greatest size. A socket's own timeout begins anew with every byte."""

import io
import socket
import time
from http.client import HTTPResponse
from typing import Any

MOST_BYTES = 64 << 20


class Allowance:
    """What one answer may take, or one line of a download."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self.renew()

    def renew(self) -> None:
        self._deadline, self._bytes = time.monotonic() + self._seconds, MOST_BYTES

    def seconds_left(self) -> float:
        if (left := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        return left

    def spend(self, size: int) -> None:
        self._bytes -= size
        if self._bytes < 0:
            raise ValueError(f"it has over {MOST_BYTES >> 20} MiB")


class Metered(io.RawIOBase):
    def __init__(self, sock: socket.socket, allowance: Allowance) -> None:
        self._sock, self._file, self._allowance = sock, sock.makefile("rb", buffering=0), allowance

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._sock.settimeout(self._allowance.seconds_left())
        size = self._file.readinto(buffer) or 0
        self._allowance.spend(size)
        return size

    def close(self) -> None:
        self._file.close()
        super().close()


class Answer(HTTPResponse):
    def __init__(self, sock: socket.socket, *arguments: Any, allowance: Allowance, **options: Any) -> None:
        super().__init__(sock, *arguments, **options)
        self._allowance, unmetered, self.fp = allowance, self.fp, io.BufferedReader(Metered(sock, allowance))
        unmetered.close()

    def __next__(self) -> bytes:
        """A statement may be long, and its reader slow."""
        self._allowance.renew()
        return super().__next__()
