"""One address for the writer and one for the replicas: the shipped files for HAProxy and PgBouncer, through every kind of failover."""
from time import monotonic as now
from time import sleep
from typing import TYPE_CHECKING, Any

import servers
from clients import Client
from cluster import Failure, Networked, until
from partitions import NET, expect, settle

if TYPE_CHECKING:
    from scenarios import Run

FAILOVERS = "kill", "pause", "cut", "switchover", "terminate"


def note(client: Client, op: dict[str, Any]) -> None:
    """A write that takes its transaction's id. Some node is asked for its status afterwards, and at times before the COMMIT too."""
    op.update(id=client.random.getrandbits(62), statuses=[])
    (op["xid"],), = client.sql(f"BEGIN; INSERT INTO notes VALUES ({op['id']}); SELECT pg_current_xact_id()")
    if client.random.random() < 0.2:
        client.ask_status(op)
    op["commit_sent"] = now()
    if client.random.random() < 0.03:
        client.sql.pg.send_query(client.random.choice([b"COMMIT", b"SELECT pg_sleep(0.02); COMMIT", b"SELECT 1 / 0; COMMIT"]))
        client.sql.pg.finish()
        raise TimeoutError("the client left without its reply")
    client.sql("COMMIT")


def add_clients(run: "Run") -> dict[str, str]:
    """Starts both proxies, and clients that know no node. They stay on a connection for as long as it is open."""
    places = dict(zip(("writes", "reads"), servers.start_haproxy(run), strict=True), pool=servers.start_pgbouncer(run))
    for place in "writes", "pool":
        run.load.add(Client.transfer, place, places[place], least=100)
        for action in Client.note, note:
            run.load.add(action, place, places[place], least=100, think=0.001)
    run.load.add(Client.read, "reads", places["reads"], least=100)
    return places


def fail_over(run: "Run", cluster: Networked, how: str) -> None:
    old = cluster.writer()
    if how == "switchover":
        cluster.note(how)
        cluster.call(how, wait=run.deadline)
    elif how == "cut":
        cluster.cut([old])
    else:
        getattr(cluster, how)(old)


def await_clients(run: "Run", after: str) -> None:
    """Every added client must succeed twice more, and so in a request that began after this call."""
    before = {name: owed.value for name, owed in run.load.owed.items()}

    def stuck() -> list[str]:
        return [name for name, owed in run.load.owed.items() if owed.value > before[name] - 2]

    if not run.wait(lambda: not stuck(), now() + run.deadline):
        raise Failure(f"{stuck()} were not served within {run.deadline:g} s of {after}")


def one_address(run: "Run", cluster: Networked) -> None:
    places = add_clients(run)
    for how in run.random.sample(FAILOVERS * 2, 2 * len(FAILOVERS)):
        sleep(run.random.uniform(1, 2))
        fail_over(run, cluster, how)
        await_clients(run, f"the writer's {how}")
        settle(run)
    for fault in cluster.kill, cluster.pause:
        on_replica = until(lambda: servers.answer(places["reads"], "SELECT pg_is_in_recovery()", run.deadline) == [["t"]], run.deadline)
        expect(run, "misrouted", "the address for reads leads to the writer, though both replicas serve", on_replica)
        fault(*set(run.load.dsns) - {cluster.writer()})
        await_clients(run, "the loss of both replicas")
        settle(run)


SCENARIOS = {"one-address": (one_address, 6, NET, "--groups=40")}
