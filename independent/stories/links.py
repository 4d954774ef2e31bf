"""Links between gates, gateways and archives, which a storm can cut, and in which it can put a false answer."""

import contextlib
import socket
import threading
import time

from harness import Network


class Link:
    """While it is cut, all bytes wait, and while it is mute, answers. While it lies, a fare gets another's answer."""

    def __init__(self, network: Network, name: str, to: int) -> None:
        self.name, self.to, self.port = name, (network.host, to), to + 50
        self.is_cut = self.is_mute = self.lies = False
        self.last_paid = b""
        self.server = socket.create_server((network.host, self.port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            caller = self.server.accept()[0]
            try:
                callee = socket.create_connection(self.to)
            except OSError:
                caller.close()
                continue
            for source, sink in (caller, callee), (callee, caller):
                threading.Thread(target=self.pass_on, args=(source, sink, source is callee), daemon=True).start()

    def pass_on(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while self.is_cut or self.is_mute and is_answer:
                    time.sleep(0.02)
                if data.startswith(b"HTTP/1.1 200") and b'"paid"' in data:
                    self.last_paid = data
                if self.lies and self.last_paid and data.startswith(b"POST /v1/transfers"):
                    source.sendall(self.last_paid)
                    break
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()
