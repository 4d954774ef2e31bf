"""Who takes part in a run, and where one host keeps its share of it."""

import socket
from dataclasses import dataclass
from pathlib import Path

ROLES = ("server", "load", "archive", "checker")


@dataclass(frozen=True)
class Host:
    name: str
    site: str
    role: str

    def address(self, port: int) -> str:
        return f"{socket.gethostbyname(self.name)}:{port}"


def read(path: Path) -> list[Host]:
    hosts: dict[str, Host] = {}
    for number, line in enumerate(path.read_text().splitlines(), 1):
        if words := line.split():
            if len(words) != 3 or words[2] not in ROLES or words[0] in hosts:
                raise ValueError(f"line {number} of {path}: give a new host, its site, and one of {ROLES}")
            hosts[words[0]] = Host(*words)
    if not {host.role for host in hosts.values()} >= {"server", "load"}:
        raise ValueError(f"{path} needs hosts of both roles, `server` and `load`")
    return list(hosts.values())


@dataclass(frozen=True)
class Run:
    """As the host `me` sees it."""

    name: str
    hosts: list[Host]
    me: Host
    programs: Path
    work: Path
    all_results: Path
    port: int

    @property
    def loaders(self) -> list[Host]:
        return self.having("load")

    def having(self, role: str) -> list[Host]:
        return [host for host in self.hosts if host.role == role]

    @property
    def checker(self) -> Host:
        """It makes the network and checks the record. One that offers no load can check during the next run."""
        return next((host for host in self.hosts if host.role == "checker"), self.loaders[0])

    @property
    def folder(self) -> Path:
        return self.work / self.name

    @property
    def network(self) -> Path:
        return self.folder / "network"

    @property
    def results(self) -> Path:
        return self.all_results / self.name
