"""W13603: a call of about 15 ms gets 57014 under a statement_timeout of 500 ms, for the time of other clients' grouped calls.

Promise 120, and docs/develop/grouped-calls.md: a call "leaves 250 ms before that runs out". It is only marked as having left. Its connection
learns that after the groups ahead in its lane and its own group's whole wave, which may have several passes of 250 ms. Other clients pipeline
calls of about 20 ms. With --control all have ledgerline.group_calls off, and no call is timed out.
"""
import threading
import time
from collections import Counter

from groups_rig import Pipeline, call
from rig import Cluster, args, verdict

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, n int);
INSERT INTO accounts SELECT g, 0 FROM generate_series(0, 20) g;
CREATE FUNCTION price(account int, rate numeric) RETURNS void LANGUAGE plpgsql AS $$ DECLARE square numeric; BEGIN
    FOR step IN 1..100 LOOP square := rate * rate; END LOOP;
    UPDATE accounts SET n = n + 1 WHERE id = account;
END $$"""
answers: list[str] = []


def repeat(dsn: str, account: int, digits: int, timeout: str, end: float) -> None:
    client = Pipeline(dsn)
    client.must(f"SET statement_timeout = '{timeout}'")
    if args.control:
        client.must("SET ledgerline.group_calls = off")
    client.prepare(price=f"SELECT price($1, $2) AS with_{digits}")
    while time.monotonic() < end:
        replies = client(*[call("price", account, "0." + "3" * digits)] * 10)
        if timeout != "0":
            answers.extend(reply[-1] for reply in replies)
        if "connection lost" in replies[-1]:
            return


with Cluster(no_tls=True, groups=2, replicas=0, threads=2) as cluster:
    cluster.session().must(SCHEMA)
    stop = time.monotonic() + 20
    kinds = [(9000, "0")] * 8 + [(7000, "500ms")] * 4
    clients = [threading.Thread(target=repeat, args=(cluster.dsn, account, *kind, stop)) for account, kind in enumerate(kinds)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join()
    counts = Counter(answers)
    verdict(set(counts) != {"SELECT 1"}, f"the short calls got {dict(counts)}")
