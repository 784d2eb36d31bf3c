"""A write in a portal calls another schema's function if the search path changes between its Bind and its Execute.
PostgreSQL calls the one that was meant at the Bind."""
import socket, struct

from rig import *


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def exchange(session, *messages):
    """Drivers never leave a write bound, so this speaks on the session's socket."""
    with socket.socket(fileno=os.dup(session.link.fileno())) as link:
        link.settimeout(60)
        link.sendall(b"".join(messages) + message(b"S"))
        replies, kind = link.makefile("rb"), None
        while kind != b"Z":
            kind, length = struct.unpack("!ci", replies.read(5))
            replies.read(length - 4)


with Cluster(replicas=0) as cluster:
    session = cluster.session(sslmode="disable")
    session.must("create table t (n int); create schema other")
    session.must("create function public.fee() returns int language sql as 'select 1'")
    session.must("create function other.fee() returns int language sql as 'select 2'")
    session.must("begin")
    exchange(session, message(b"P", b"\0insert into t values (fee())\0\0\0"), message(b"B", b"p\0\0" + bytes(6)))
    session.must("set local search_path = other, public")
    exchange(session, message(b"E", b"p\0" + bytes(4)))
    answer = session("table t")
verdict(answer != [(1,)], f"{answer}, where PostgreSQL stores 1")
