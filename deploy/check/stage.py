"""A scratch folder in which the checks run commands."""
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

DEPLOY = Path(__file__).resolve().parent.parent
DEADLINE_S = 240


def eventually(what, holds):
    began = time.monotonic()
    while not holds():
        assert time.monotonic() - began < DEADLINE_S, f"waited in vain until {what}"
        time.sleep(0.2)


class Stage:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.started = binary, folder, []

    def run(self, *command, cwd=None, fails=False, **options):
        """Returns all that it printed."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **options}
        done = subprocess.run(list(map(str, command)), cwd=cwd or self.folder, **options)
        assert (done.returncode != 0) == fails, f"{command} ended with {done.returncode}:\n{done.stdout}"
        return done.stdout

    def ridgeline(self, *arguments, cwd=None):
        said = self.run(self.binary, *arguments, "--json", cwd=cwd)
        return [json.loads(line) for line in said.splitlines() if line.startswith("{")]

    def start(self, log, *command, cwd=None, env=None):
        with open(self.folder / f"{log}.log", "a") as file:
            process = subprocess.Popen(list(map(str, command)), cwd=cwd or self.folder, env=env, stdout=file, stderr=file)
        self.started.append(process)
        return process

    def stop_all(self):
        for process in self.started:
            process.kill()
            process.wait()

    def with_own_keys(self, example):
        """As an operator would: `ridgeline deploy` refuses the example's."""
        with tempfile.TemporaryDirectory(dir=self.folder) as keys:
            return re.sub(r"toll1\w+", lambda old: self.ridgeline("keygen", f"{keys}/{old[0]}")[0]["address"], example)

    def files_of(self, topology):
        (self.folder / "topology.toml").write_text(topology)
        self.ridgeline("deploy", "files", "out")
        return self.folder / "out"
