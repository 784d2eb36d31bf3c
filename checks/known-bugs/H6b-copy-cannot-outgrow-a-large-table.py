"""What is left of H6: a load cannot move a table that is far larger than it may buffer (768 MB by default, 12 MB here)."""
from rig import *


def copy(sql, table, first, rows):
    try:
        with sql.link.cursor().copy(f"copy {table} from stdin") as stream:
            for start in range(first, first + rows, 5000):
                stream.write("".join(f"{n}\t{'x' * 200}\n" for n in range(start, start + 5000)))
        return "ok"
    except psycopg.Error as error:
        return f"{error.sqlstate} at {error.diag.context}"


with Cluster(client_memory_mb=64, replicas=0) as cluster:
    sql = cluster.session()
    sql.must("create table empty (id int primary key, note text); create table begun (id int primary key, note text)")
    assert copy(sql, "empty", 0, 500_000) == "ok" and copy(sql, "begun", 0, 200_000) == "ok"
    outcome = copy(sql, "begun", 200_000, 500_000)
verdict(outcome != "ok", f"500,000 rows into a table of 200,000: {outcome}")
