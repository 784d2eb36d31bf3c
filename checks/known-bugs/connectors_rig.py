"""Debezium's embedded engine as a process of its own, and a fleet that is filled by `restore --config`."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Self

from psycopg.conninfo import conninfo_to_dict

from operator_rig import Fleet, until
from rig import Option, args

FOLLOW = """
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;

public class Follow {
    public static void main(String[] arguments) throws Exception {
        var properties = new java.util.Properties();
        properties.load(new java.io.StringReader(String.join("\\n", arguments)));
        var engine = DebeziumEngine.create(Json.class).using(properties).notifying(event -> System.out.println(event.value())).build();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> { try { engine.close(); } catch (Exception ignored) {} }));
        engine.run();
        Runtime.getRuntime().halt(1);
    }
}
"""


class Debezium:
    """Follows a database, and keeps its offsets in a file across restarts. `properties` are the connector's, as name=value."""

    def __init__(self, dsn: str, *properties: str) -> None:
        self.dsn, self.properties = dsn, list(properties)
        self.dir = Path(tempfile.mkdtemp(prefix="debezium-"))
        (self.dir / "Follow.java").write_text(FOLLOW)

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(signal.SIGKILL)
        shutil.rmtree(self.dir)

    def start(self) -> None:
        login = conninfo_to_dict(self.dsn)
        properties = [f"database.{name}={login.get(name, '')}" for name in ("port", "user", "password", "dbname")] + [
            "database.hostname=127.0.0.1", "name=follow", "topic.prefix=ledger", "plugin.name=pgoutput",
            "connector.class=io.debezium.connector.postgresql.PostgresConnector", "converter.schemas.enable=false",
            f"offset.storage.file.filename={self.dir}/offsets", "offset.flush.interval.ms=100", "retriable.restart.connector.wait.ms=200",
        ]
        java = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{os.environ['CHECKOUT']}/target/debezium/*"]
        with open(self.dir / "events", "a") as events, open(self.dir / "log", "a") as log:
            print(file=events, flush=True)
            self.process = subprocess.Popen([*java, str(self.dir / "Follow.java"), *properties, *self.properties], stdout=events, stderr=log)

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def log(self) -> str:
        return (self.dir / "log").read_text(errors="replace")

    def changes(self) -> list[dict[str, Any]]:
        """The rows' events so far. A line that a kill has cut short is left out."""
        found = []
        for line in (self.dir / "events").read_text().splitlines():
            try:
                found.append(json.loads(line))
            except ValueError:
                pass
        return [event for event in found if event and "op" in event]


class NewFleet(Fleet):
    """A fleet on the ports from --port + 45 of which only etcd runs, until `restore` starts the rest."""

    def __init__(self, **settings: Option) -> None:
        super().__init__(**settings)
        for node in self.nodes.values():
            node["port"] += 45

    def __enter__(self) -> Self:
        subprocess.run([args.binary, "certs", "--out", f"{self.dir}/secrets"], check=True, capture_output=True)
        self.configure()
        self.start("etcd")
        return self

    def begin_restore(self, url: str, *flags: str) -> None:
        """Returns once the command has asked for the nodes to be started, or has ended."""
        Path(f"{self.dir}/restore.log").write_text("")
        self.spawn("restore", [args.binary, "restore", "--from", url, "--config", self.file, *flags])
        assert until(lambda: "Start the storage" in self.log("restore") or not self.running("restore"), 60), self.log("restore")

    def restored(self, seconds: float) -> bool:
        return bool(until(lambda: not self.running("restore"), seconds)) and self.children["restore"].returncode == 0
