"""A private PostgreSQL server, for reference answers or as the other end of a stream."""

import glob
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:  # Python 3.10 lacks it, and can run the benchmarks.
    from typing import Self


class Postgres:
    """Runs for as long as its `with` block, on a loopback port. Keywords are its settings.

    Its programs are those in `bin`, in $PGBIN, or else Debian's. Its data is deleted afterwards, unless it has a `directory` of the caller's.
    """

    def __init__(self, port: int, bin: str | None = None, directory: Path | None = None, **settings: object) -> None:
        self.bin = bin or os.environ.get("PGBIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
        self.kept = directory
        self.settings = dict(port=port, listen_addresses="127.0.0.1", unix_socket_directories="", fsync="off", timezone="UTC") | settings
        self.dsn = f"host=127.0.0.1 port={port} user=postgres dbname=postgres"
        # PostgreSQL refuses to run as root.
        self.user = "postgres" if os.geteuid() == 0 else None

    def __enter__(self) -> "Self":
        self.dir = self.kept or Path(tempfile.mkdtemp(prefix="postgres-"))
        self.dir.mkdir(exist_ok=True)
        if self.user:
            shutil.chown(self.dir, self.user)
        self.call("initdb", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C", "--no-sync", self.dir)
        with (self.dir / "postgresql.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in self.settings.items())
        self.call("pg_ctl", "start", "--wait", "-D", self.dir, "-l", self.dir / "log")
        return self

    def __exit__(self, *_: object) -> None:
        self.call("pg_ctl", "stop", "--mode=immediate", "-D", self.dir, check=False)
        if not self.kept:
            shutil.rmtree(self.dir, ignore_errors=True)

    def call(self, program: str, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run([f"{self.bin}/{program}", *map(str, words)], user=self.user, cwd="/", capture_output=True, text=True, check=check)
