"""checks/PROMISES.md 26: "SERIALIZABLE is serializable, over ranges and indexes too."

A casts an amount to a domain, and stores it in a plain column. B narrows the domain, and deletes all that is stored, which it sees as
nothing. Both commit, and the amount stays, as in no serial order. In the control the column is of the domain's type.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

with Cluster(**SMALL) as cluster:
    a, b = cluster.session(), cluster.session()
    a.must(f"CREATE DOMAIN fare AS int; CREATE TABLE payments (amount {'fare' if args.control else 'int'})")
    a.must("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO payments SELECT 500::fare")
    b.must("SET lock_timeout = 500")
    narrowing = b("BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER DOMAIN fare ADD CHECK (value < 100); DELETE FROM payments; COMMIT")
    payment = a("COMMIT")
verdict(narrowing == payment == "ok", f"the narrowing got {narrowing}, and the payment {payment}")
