"""What a node must refuse: commits beyond the bound on log in flight, other versions, strangers, and open secrets."""
import shutil
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from time import monotonic as now

from checks import RETRYABLE
from clients import UNKNOWN, Session
from cluster import shell, until
from partitions import NET, expect, flowing, settle
from traps import ask


def log_in_flight(run, cluster):
    """Three disks hang, and 200 open transactions of 1 MB commit. Half must be refused before the disks return."""
    run.commit("CREATE TABLE waiting (client int, n int, v text, PRIMARY KEY (client, n))", 10)
    sessions = [Session(cluster.dsn, "read-write", 120) for _ in range(200)]
    insert = "BEGIN; INSERT INTO waiting SELECT {}, n, repeat(md5(random()::text), 31) FROM generate_series(1, 1000) n"
    with ThreadPoolExecutor(len(sessions)) as pool:
        list(pool.map(lambda client: sessions[client](insert.format(client)), range(len(sessions))))
        held = run.load.arm(cluster.writer(), commits=3)
        frozen = cluster.freeze_disks(*run.storage()[:3])
        held()
        commits = [pool.submit(ask, sql, "COMMIT") for sql in sessions]
        until(lambda: sum(commit.done() for commit in commits) >= len(commits) / 2, 2 * run.deadline)
        early = [commit.result() for commit in commits if commit.done()]
        run.window("no-quorum", frozen, cluster.thaw())
    cluster.note(len(early), "were answered while the disks hung:", *set(map(str, early)))
    expect(run, "ack-without-quorum", "a large commit was acknowledged by three disks", [] not in early)
    expect(run, "unbounded", f"of {len(commits)} MB, only {len(early)} were refused while the disks hung",
           sum(bool(answer) and not answer.startswith(UNKNOWN) for answer in early) >= len(commits) / 2)
    settle(run)
    rows = dict(Session(cluster.dsn, "read-write", 60)("SELECT client, count(*) FROM waiting GROUP BY 1"))
    for client, answer in enumerate(commit.result() for commit in commits):
        what = f"a commit was answered {answer or 'COMMIT'}, and has {rows.get(client, 0)} of its 1,000 rows"
        expect(run, "torn", what, rows.get(client, 0) in (0, 1000))
        expect(run, "lost", what, answer or client in rows)
        expect(run, "failed-landed", what, not answer or answer.startswith(UNKNOWN) or client not in rows)
        expect(run, "bad-error", what, not answer or answer.startswith(RETRYABLE))


def gets_in(cluster, name, secrets, versions_ahead=0):
    """Whether a node's port keeps a connection open after the handshake. docs/internals/formats.md has the greeting."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if secrets:
        context.load_cert_chain(secrets / "node.pem", secrets / "node.key")
    with socket.create_connection((cluster.nodes[name]["ip"], 7400), 10) as link, suppress(ssl.SSLError, ConnectionError):
        version = int.from_bytes(link.recv(8, socket.MSG_WAITALL)[5:7], "little")
        link.sendall(b"LDGRL" + (version + versions_ahead).to_bytes(2, "little") + b"\1")
        with context.wrap_socket(link) as secured:
            secured.settimeout(2)
            try:
                return bool(secured.recv(1))
            except TimeoutError:
                return True
    return False


def refuses_to_start(cluster, name, config="cluster.toml"):
    """Returns the node's last words, if it ends with an error."""
    with suppress(subprocess.TimeoutExpired):
        ended = subprocess.run([*cluster.inside(name), cluster.binary, "node", name, "--config", cluster.dir / config],
                               capture_output=True, text=True, timeout=8)
        return ended.stderr if ended.returncode else ""
    return ""


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def other_versions(run, cluster):
    start, victim = now(), run.storage()[0]
    for name in cluster.writer(), run.replica(), victim:
        for ahead in -1, 0, 1:
            admitted = gets_in(cluster, name, cluster.dir / "secrets", ahead)
            expect(run, "version", f"{name} {'admitted' if admitted else 'refused'} a peer {ahead} versions ahead", admitted == (ahead >= 0))
    cluster.kill(victim)
    identity = cluster.data_dir(victim) / "identity"
    sealed, digests = identity.read_bytes(), lambda: {path.name: sha256(path.read_bytes()).digest() for path in identity.parent.iterdir()}
    for ahead in -1, 1:
        body = bytes([sealed[4] + ahead]) + sealed[5:-4]
        identity.write_bytes(sealed[:4] + body + crc32c(body).to_bytes(4, "little"))
        before = digests()
        expect(run, "version", f"{victim} did not refuse a disk {ahead} versions ahead", "format" in refuses_to_start(cluster, victim))
        expect(run, "version", f"{victim} changed a disk {ahead} versions ahead", digests() == before)
    identity.write_bytes(sealed)
    settle(run)
    run.window("flowing", start, now())


def strangers(run, cluster):
    start, foreign, opened = now(), cluster.root / "foreign", cluster.dir / "opened"
    shell(cluster.binary, "certs", "--out", foreign, "--hosts", ",".join(node["ip"] for node in cluster.nodes.values()))
    for name in cluster.writer(), run.replica(), run.storage()[0]:
        expect(run, "vacuous", f"{name} refused the cluster's own certificate", gets_in(cluster, name, cluster.dir / "secrets"))
        expect(run, "door", f"{name} admitted a peer with no certificate", not gets_in(cluster, name, None))
        expect(run, "door", f"{name} admitted another cluster's certificate", not gets_in(cluster, name, foreign))
    token, password = ((cluster.dir / "secrets" / file).read_text().strip() for file in ("console-token", "password"))
    for name in run.load.dsns:
        for given in None, "", token[:-1], token + "0", password, token:
            code, page = cluster.get(name, "api/status", given)
            expect(run, "door", f"{name}'s console answered {code} to the token {given}", code == (200 if given == token else 401))
            expect(run, "door", f"{name}'s console shows the password", password not in page)
    (cluster.dir / "opened.toml").write_text((cluster.dir / "cluster.toml").read_text().replace('"secrets"', '"opened"'))
    shutil.copytree(cluster.dir / "secrets", opened)
    cluster.kill(replica := run.replica(), store := run.storage()[0])
    for name, file in (store, "node.key"), (replica, "node.key"), (replica, "password"), (replica, "console-token"):
        for mode in 0o640, 0o604, 0o600:
            (opened / file).chmod(mode)
            if mode != 0o600:
                expect(run, "door", f"{name} started with {file} in mode {mode:o}", file in refuses_to_start(cluster, name, "opened.toml"))
    settle(run)
    flowing(run, 1, start)


SCENARIOS = {"log-in-flight": (log_in_flight, 6, NET, "--disk-mb=1200"), "other-versions": (other_versions, 6, NET), "strangers": (strangers, 6, NET)}
