"""Running programs, and stopping, pausing and killing processes."""

import os
import signal
import subprocess
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from cluster_rig.waiting import until

ROOT = Path(__file__).resolve().parents[2]

# A process's id and its start time. The kernel uses an id again, but not the pair.
Process = tuple[int, str]


class Failure(Exception):
    """The run cannot go on. For a check, that is always a failed verdict."""


def output(*command: object, **options: Any) -> str:  # noqa: ANN401 (the options of subprocess.run)
    """Runs a program that must succeed, and returns what it printed."""
    return subprocess.run([str(word) for word in command], check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def shell(*words: object, text: str | None = None) -> None:
    """Runs a program that must succeed, with `text` as its input."""
    subprocess.run([str(word) for word in words], input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def stat(path: int | str) -> list[str]:
    """Returns the fields of a /proc stat file after the name, or none: [0] state, [1] parent, [17] threads, [19] start time."""
    with suppress(OSError, IndexError):
        return Path(f"/proc/{path}/stat").read_text().rsplit(")", 1)[1].split()
    return []


def states(process: Process) -> set[str]:
    """Returns the states of the process's live threads, which are none if it has ended."""
    pid, born = process
    with suppress(OSError, IndexError):
        if stat(pid)[19] == born:
            listed = {fields[0] for thread in os.listdir(f"/proc/{pid}/task") if (fields := stat(f"{pid}/task/{thread}"))} - {"Z", "X"}
            # A listing of threads that are ending can miss some, so they are counted too.
            return listed or ({"R"} if int(stat(pid)[17]) > 1 else set())
    return set()


def send(processes: Iterable[Process], how: int) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            if states(process):
                os.kill(process[0], how)


def freeze(roots: Iterable[Process]) -> list[Process]:
    """Stops these processes and their descendants, and returns them once none can run."""
    found: list[Process] = []
    new = list(roots)
    while new:
        send(new, signal.SIGSTOP)
        if not until(lambda: all(states(process) <= {"T", "D"} for process in new), 5):  # noqa: B023 (called at once)
            raise Failure("a process did not stop on SIGSTOP")
        found += new
        parents = {str(pid) for pid, _ in new}
        new = [(int(pid), fields[19]) for pid in os.listdir("/proc") if pid.isdigit() and (fields := stat(pid)) and fields[1] in parents]
    return found


class Children(dict[str, subprocess.Popen[bytes]]):
    """Programs that this script runs in the background, by name. None outlives the thread that started it."""

    def spawn(self, name: str, command: Iterable[object], log: Path, environment: Mapping[str, str] | None = None) -> subprocess.Popen[bytes]:
        with log.open("a") as file:
            self[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)],
                                          stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True, env=environment)
        return self[name]

    def running(self, name: str) -> bool:
        """/proc can miss some threads of a process that is ending, and then show them again. Only its parent knows when it has ended."""
        return name in self and self[name].poll() is None

    def stop(self, names: Iterable[str], how: int = signal.SIGKILL, patience: float | None = None) -> list[str]:
        """Signals these, paused ones too, and waits for their ends. Kills and returns those that outlast the `patience`."""
        children = {name: self.pop(name) for name in names if name in self}
        for child in children.values():
            child.send_signal(how)
            child.send_signal(signal.SIGCONT)
        stubborn = []
        for name, child in children.items():
            try:
                child.wait(patience)
            except subprocess.TimeoutExpired:
                stubborn.append(name)
                child.kill()
                child.wait()
        return stubborn
