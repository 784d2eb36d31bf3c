"""Promised (cli.md): `zone_and_node.wait_seconds` is how long commits would wait after the loss of a zone and a node.
operations.md admits that it knows nothing of a node's link until that node has made a real copy.

The case runs in a network namespace of its own, whose loopback it holds to 100 Mbit/s from the start. It needs root.
"""
from rig import *

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
subprocess.run("ip link set lo mtu 1500 up".split(), check=True)
subprocess.run("tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 20ms".split(), check=True)

with Cluster(storage_nodes=9, replicas=0, groups=3, no_tls=True, journal_mb=16) as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, body bytea)")
    row = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(14))
    for first in range(0, 180_000, 5000):
        sql.must(f"INSERT INTO t SELECT g, {row} FROM generate_series({first}, {first + 4999}) g")
    time.sleep(5)
    foretold = cluster.status()["zone_and_node"]["wait_seconds"]
    size = lambda node: sum(entry.stat().st_size for entry in os.scandir(node["data_dir"]))
    storage = cluster.nodes("storage")
    for node in [it for it in storage if it["zone"] == "c"] + [max((it for it in storage if it["zone"] == "a"), key=size)]:
        cluster.signal(node)
    began = time.monotonic()
    while time.monotonic() - began < 120:
        try:
            if cluster.session()("INSERT INTO t VALUES (-1, '') ON CONFLICT (id) DO UPDATE SET body = 'x'") == "ok":
                break
        except psycopg.OperationalError:
            time.sleep(0.2)
    waited = time.monotonic() - began
verdict(waited > 2 * foretold, f"status foretold {foretold} s, and commits waited {waited:.1f} s")
