"""A replica allows a silent writer 1.2 s, and only 200 ms if the writer's port is closed (protocol/src/failover.rs).
But it takes any broken link for a closed port. So a writer that stalls for half a second just as its connections are
reset is deposed. That costs a pause, and no commit. The simulator cannot show it: its links break only with their port.
"""
import re, socket, threading
from rig import *

sockets = []


def pump(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass


def proxy(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for one, other in (near, far), (far, near):
            one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sockets.append(one)
            threading.Thread(target=pump, args=(one, other), daemon=True).start()


def epochs_lost(cluster, reset):
    before = cluster.status()
    writer, = cluster.nodes("writer")
    cluster.signal(writer, signal.SIGSTOP)
    while reset and sockets:
        try:
            sockets.pop().shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
    time.sleep(0.7)
    cluster.signal(writer, signal.SIGCONT)
    time.sleep(3)
    return cluster.status()["epoch"] - before["epoch"]


with Cluster() as cluster:
    databases = cluster.nodes("writer") + cluster.nodes("replica")
    cluster.call("down")
    text = open(f"{cluster.dir}/cluster.toml").read()
    for number, node in enumerate(databases):
        listener = socket.create_server(("127.0.0.1", args.port + 90 + number))
        threading.Thread(target=proxy, args=(listener, int(node["address"].split(":")[1])), daemon=True).start()
        listen = f'listen = "{node["address"]}"'
        text = text.replace(listen, f'{listen}\nadvertise = "127.0.0.1:{args.port + 90 + number}"')
    open(f"{cluster.dir}/cluster.toml", "w").write(text)
    assert cluster.call("up", "--detach").returncode == 0
    time.sleep(2)
    assert epochs_lost(cluster, reset=False) == 0, "the stall alone caused a failover"
    lost = epochs_lost(cluster, reset=True)
verdict(lost > 0, f"a stall of 0.7 s caused no failover alone, and {lost} when the connections to the writer were reset too")
