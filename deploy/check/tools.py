"""Finds the tools that the checks need, or installs them in a folder of their own. That takes no root."""
import os
import shutil
import subprocess
import sys
from pathlib import Path


class Missing(Exception):
    pass


def attempt(*command):
    try:
        subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True)
    except OSError as error:
        raise Missing(error) from error
    except subprocess.CalledProcessError as error:
        raise Missing(f"{command[0]} failed: {(error.stderr or error.stdout).strip()[-300:]}") from error


def debian(home, program, *packages, version="--version"):
    """The command that runs `program`: the machine's own, unless RIDGELINE_INSTALL_TOOLS is set."""
    if shutil.which(program) and "RIDGELINE_INSTALL_TOOLS" not in os.environ:
        return [program]
    root = home / packages[0]
    if not root.exists():
        unpack(home / "apt", packages, root)
    libraries = [*root.glob("**/lib/*-linux-*"), *root.glob("**/lib/*-linux-*/systemd"), *root.glob("**/lib/systemd")]
    command = ["env", "LD_LIBRARY_PATH=" + ":".join(map(str, libraries))] if libraries else []
    command.append(next((path for path in root.glob(f"**/*bin/{program}")), root / program))
    attempt(*command, version)
    return command


def unpack(state, packages, root):
    """Fetches the packages, with whatever they need that the machine lacks. Nothing is installed on the machine."""
    shutil.rmtree(state, ignore_errors=True)
    for folder in "lists/partial", "archives/partial":
        (state / folder).mkdir(parents=True)
    options = [f"Dir::State::Lists={state}/lists", f"Dir::Cache={state}", "Debug::NoLocking=1"]
    apt = ["apt-get", *(f"-o{option}" for option in options)]
    attempt(*apt, "update")
    attempt(*apt, "install", "--yes", "--download-only", "--reinstall", "--no-install-recommends", *packages)
    for package in state.glob("archives/*.deb"):
        attempt("dpkg", "--extract", package, state / "root")
    (state / "root").mkdir(exist_ok=True)
    (state / "root").rename(root)
    shutil.rmtree(state)


def python(home):
    """The programs of a virtual environment that has the requirements."""
    requirements, venv = Path(__file__).with_name("requirements.txt"), home / "venv"
    installed = venv / "requirements.txt"
    if not installed.exists() or installed.read_text() != requirements.read_text():
        attempt(sys.executable, "-m", "venv", venv)
        attempt(venv / "bin/pip", "install", "--requirement", requirements)
        shutil.copy(requirements, installed)
    return venv / "bin"
