"""Promised (40, 42, P6): commits go on without a zone, and resume by themselves when a quorum returns. Nodes' addresses are HOST:PORT.

The cluster's file names its machines. Of the two name servers the first stops answering, so every look-up takes the resolver's usual 5 s, and
succeeds. A node gives a look-up and the connection 4 s together, so it never opens a link again. The storage nodes are then restarted one at a time,
each once the last is listening. From the third on nothing commits, although every node runs and can be reached by its name.

In the control both name servers answer.
"""
import re
import signal
import socket
import time

from network_rig import NameServers, enter_own_network
from rig import Cluster, Session, args, until, verdict

enter_own_network()
SECONDS = 60

with Cluster() as cluster:
    names = NameServers(cluster.dir)
    cluster.down()
    file = cluster.dir / "cluster.toml"
    file.write_text(re.sub(r'listen = "127.0.0.1(:\d+"\ndata = "data/store)', r'listen = "store.farepath.test\1', file.read_text()))
    cluster.up()
    assert cluster.healthy_within(30)
    cluster.session().must("CREATE TABLE payments (id int)")
    ports = dict(re.findall(r'name = "(store-\w+)"[^[]*listen = "[^:]*:(\d+)', file.read_text()))

    def is_listening(name: str, host: str = "127.0.0.1") -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, int(ports[name]))) == 0

    def pay() -> object:
        try:
            return Session(cluster.dsn, options="-c statement_timeout=5s")("INSERT INTO payments VALUES (1)")
        except Exception as error:
            return " ".join(str(error).split()).split("FATAL: ")[-1][:70]

    names.is_first_silent = not args.control
    try:
        answers = []
        for name in ("store-a1", "store-b1", "store-c1"):
            cluster.signal(signal.SIGTERM, [name])
            assert until(lambda name=name: not is_listening(name), 20)  # type: ignore[misc]
            time.sleep(1)
            cluster.tool("start", name)
            assert until(lambda name=name: is_listening(name), 60)  # type: ignore[misc]
            time.sleep(8)
            answers.append(pay())
        has_resumed = until(lambda: pay() == "ok", SECONDS)
        assert is_listening("store-a1", "store.farepath.test")
    finally:
        names.is_first_silent = False
    is_cured = until(lambda: pay() == "ok", 60)
    verdict(not has_resumed, f"a payment after each restart: {answers}. Within {SECONDS} s more: {has_resumed}. Once the name server is back: {is_cured}")
