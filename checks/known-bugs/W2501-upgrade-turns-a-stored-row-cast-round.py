"""Promised (docs/formats.md): "A later release opens stored data unchanged, or through a tested migration".

Happens: 0.2.0 casts a row to a type with the same fields in another order by position. After the upgrade the stored cast goes by name, though
no partition is involved. A routine then stores payer and payee swapped, and a policy shows another user's rows. `verify` passes, and the
changelog says to review only views. The control restarts on 0.2.0. It needs $LEDGERLINE_0_2_0.
"""

import os

from rig import Cluster, args, verdict

tested, args.binary = args.binary, os.environ["LEDGERLINE_0_2_0"]
with Cluster(replicas=0) as cluster:

    def answers() -> list[object]:
        sql = cluster.session()
        return [sql("TRUNCATE refunds; CALL refund(); SELECT (r).payer FROM refunds ORDER BY id"), sql("SET ROLE ann; SELECT id FROM payments")]

    cluster.session().must("""
        CREATE TYPE forth AS (payer text, payee text); CREATE TYPE back AS (payee text, payer text);
        CREATE TABLE payments (id int, payer text, payee text); INSERT INTO payments VALUES (1, 'ann', 'bob'), (2, 'bob', 'ann');
        CREATE TABLE refunds (id int, r back);
        CREATE PROCEDURE refund() BEGIN ATOMIC INSERT INTO refunds SELECT id, ROW(payer, payee)::forth::back FROM payments; END;
        CREATE ROLE ann; GRANT SELECT ON payments TO ann; ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON payments USING ((ROW(payer, payee)::forth::back).payee = current_user)""")
    before = answers()
    assert before == [[("bob",), ("ann",)], [(1,)]], before
    cluster.call("down")
    args.binary = args.binary if args.control else tested
    assert cluster.call("up", "--detach").returncode == 0
    after, verified = answers(), cluster.call("verify").returncode
verdict(after != before, f"the refunds' payers and ann's rows were {before}, and are {after}; verify exits with {verified}")
