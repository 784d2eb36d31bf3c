"""Promised (checks/PROMISES.md 24): PostgreSQL's answers. A partition has its table's columns in another order, and a view and a procedure cast
its rows to the table's type. After DETACH CONCURRENTLY the view shows payer and payee swapped, and the procedure stores them so.
The control detaches without CONCURRENTLY."""
from paths_rig import compare
from rig import args

compare(detached=("""CREATE TABLE payments (payer int, payee int) PARTITION BY LIST (payer); CREATE TABLE early (payee int, payer int);
    ALTER TABLE payments ATTACH PARTITION early FOR VALUES IN (1); INSERT INTO payments VALUES (1, 2);
    CREATE VIEW payers AS SELECT (e::payments).payer FROM early e; CREATE TABLE archive (payer int, payee int);
    CREATE PROCEDURE keep() BEGIN ATOMIC INSERT INTO archive SELECT (e::payments).payer, (e::payments).payee FROM early e; END""",
    ["TABLE payers", f"ALTER TABLE payments DETACH PARTITION early {'' if args.control else 'CONCURRENTLY'}",
     "SELECT payer FROM payers", "CALL keep()", "TABLE archive"]))
