"""Other people's servers, beside a networked cluster. They live in the checker's own network namespace, so their ports are fixed."""
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from clients import ERRORS, Session
from cluster import Failure, Networked, until

if TYPE_CHECKING:
    from scenarios import Run

REPOSITORY = Path(__file__).resolve().parents[2]
DEPLOY = REPOSITORY / "deploy"
PGBOUNCER = REPOSITORY / "target/pgbouncer/usr/sbin/pgbouncer"
EXAMPLE_HOSTS = {"db-1": "192.0.2.60", "db-2": "192.0.2.110", "db-3": "192.0.2.160"}
WRITES_PORT, READS_PORT, POOL_PORT, POSTGRES_PORT = 5432, 5433, 6432, 5440
ROUTER = "10.66.1.1"  # an address of the checker's that every node reaches
UNPRIVILEGED = ["--reuid=postgres", "--regid=postgres", "--clear-groups"]

Rows = list[list[Any]]


def answer(dsn: str, sql: str, seconds: float) -> Rows:
    """Sends `sql` on new connections until it succeeds, so it must be safe to repeat."""
    errors = []

    def attempt() -> list[Rows]:
        try:
            return [Session(dsn, "any", seconds)(sql)]
        except ERRORS as error:
            errors.append(str(error))
            return []

    if not (answered := until(attempt, seconds)):
        raise Failure(f"`{sql[:60]}` got no answer within {seconds:g} s: {errors[-1][:200]}")
    return answered[0]


def folder_for(run: "Run", name: str) -> Path:
    assert isinstance(run.cluster, Networked), "on this machine's own network, the ports may be somebody else's"
    folder = run.cluster.root / name
    folder.mkdir()
    shutil.chown(folder, "postgres")
    shutil.copyfile(run.cluster.dir / "secrets/ca.pem", folder / "ca.pem")
    return folder


def launch(run: "Run", folder: Path, *command: object) -> None:
    def stop() -> None:
        if child.poll() is not None:
            raise Failure(f"{folder.name} exited by itself")
        child.send_signal(signal.SIGQUIT if folder.name == "postgres" else signal.SIGKILL)
        with suppress(subprocess.TimeoutExpired):
            child.wait(10)

    with open(folder / "log", "a") as log:
        child = subprocess.Popen(["setpriv", *UNPRIVILEGED, "--pdeathsig", "KILL", *map(str, command)],
                                 cwd=folder, env={"PATH": os.environ["PATH"], "HOME": str(folder)}, stdout=log, stderr=log)
    run.servers.callback(stop)


def start_haproxy(run: "Run", files: Path = DEPLOY) -> tuple[str, str]:
    """Runs deploy/haproxy.cfg with this cluster's addresses. Returns where to write, and where to read."""
    folder, text = folder_for(run, "haproxy"), (files / "haproxy.cfg").read_text()
    for name, example in EXAMPLE_HOSTS.items():
        text = text.replace(example, run.cluster.nodes[name]["ip"])
    (folder / "haproxy.cfg").write_text(text.replace("/etc/haproxy", str(folder)))
    launch(run, folder, "/usr/sbin/haproxy", "-db", "-f", "haproxy.cfg")
    writes, reads = (make_conninfo(run.load.dsns["db-1"], host="localhost", port=port) for port in (WRITES_PORT, READS_PORT))
    # HAProxy takes every node to be up until it has checked it, and then closes the connections to two of them.
    if not until(lambda: (folder / "log").read_text().count("Server writer/") >= 2, run.deadline):
        raise Failure(f"HAProxy did not find the writer: {(folder / 'log').read_text()[-300:]}")
    return writes, reads


def start_pgbouncer(run: "Run", files: Path = DEPLOY) -> str:
    """Runs deploy/pgbouncer.ini in front of HAProxy."""
    folder, login = folder_for(run, "pgbouncer"), conninfo_to_dict(run.cluster.dsn)
    (folder / "userlist.txt").write_text(f'"{login["user"]}" "{login["password"]}"\n')
    (folder / "pgbouncer.ini").write_text((files / "pgbouncer.ini").read_text().replace("/etc/pgbouncer", str(folder)))
    launch(run, folder, shutil.copy(PGBOUNCER, folder), "pgbouncer.ini")  # a copy, as its user may not enter the checkout
    dsn = make_conninfo(run.load.dsns["db-1"], host="127.0.0.1", port=POOL_PORT, sslmode="disable")
    answer(dsn, "SELECT", run.deadline)
    return dsn


def start_postgres(run: "Run") -> str:
    folder, password = folder_for(run, "postgres"), os.urandom(8).hex()
    programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), key=lambda path: float(path.parts[-3])).parent
    (folder / "password").write_text(password)
    subprocess.run(["setpriv", *UNPRIVILEGED, programs / "initdb", "--no-sync", "--auth=scram-sha-256", "--pwfile=password", "--no-locale", "-EUTF8", "data"],
                   cwd=folder, check=True, stdout=subprocess.DEVNULL)
    (folder / "data/pg_hba.conf").write_text("host all all all scram-sha-256\n")
    # Only its processes are killed, so it needs no fsync. The short timeouts let it follow failovers that are seconds apart.
    settings = {"listen_addresses": ROUTER, "port": POSTGRES_PORT, "unix_socket_directories": "", "wal_level": "logical", "fsync": "off",
                "max_worker_processes": 24, "max_logical_replication_workers": 16, "max_replication_slots": 24,
                "wal_retrieve_retry_interval": "300ms", "wal_receiver_timeout": "5s", "wal_sender_timeout": "5s"}
    launch(run, folder, programs / "postgres", "-Ddata", *(f"--{key}={value}" for key, value in settings.items()))
    dsn = make_conninfo(host=ROUTER, port=POSTGRES_PORT, user="postgres", password=password, dbname="postgres", sslmode="disable")
    answer(dsn, "SELECT", 2 * run.deadline)
    return dsn
