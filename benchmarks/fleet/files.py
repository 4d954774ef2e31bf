"""How networks and records get from host to host: each host offers its work folder over HTTP, to read."""

import shutil
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.error import URLError
from urllib.request import ProxyHandler, build_opener

from .hosts import Host, Run

BUFFER_BYTES = 1 << 20


def offer(run: Run) -> None:
    run.work.mkdir(parents=True, exist_ok=True)
    handler = partial(SimpleHTTPRequestHandler, directory=str(run.work))
    ThreadingHTTPServer((run.me.name, run.port), handler).serve_forever()


def copy(run: Run, source: Host, name: str, patience_s: float, target: Path | None = None) -> Path:
    """Waits until the run's folder at `source` has the file. By default it gets the same place here."""
    target = target or run.folder / name
    target.parent.mkdir(parents=True, exist_ok=True)
    url, deadline = f"http://{source.name}:{run.port}/{run.name}/{name}", time.monotonic() + patience_s
    while True:
        try:
            with build_opener(ProxyHandler({})).open(url, timeout=60) as answer, open(draft(target), "wb") as file:
                shutil.copyfileobj(answer, file, BUFFER_BYTES)
                if file.tell() != int(answer.headers["Content-Length"]):
                    raise URLError("it was cut short")
            return draft(target).rename(target)
        except URLError as why:
            if time.monotonic() > deadline:
                raise OSError(f"cannot fetch {url} ({why}): is `offer` running there, and did its step end?") from why
            time.sleep(0.25)


def draft(path: Path) -> Path:
    """Where a file is written before it gets its name, so that nobody fetches half of it."""
    return path.with_name(path.name + ".draft")
