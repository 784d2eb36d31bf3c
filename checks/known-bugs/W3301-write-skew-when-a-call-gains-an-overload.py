"""checks/PROMISES.md 26: "SERIALIZABLE is serializable, over ranges and indexes too."

A stores length('hello'::varchar), which is 5. B adds an overload that fits that call better and gives 7, and deletes all that is stored, which it sees as
nothing. Both commit, and the 5 stays, as in no serial order. In the control the first function is a user's.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

with Cluster(**SMALL) as cluster:
    a, b = cluster.session(), cluster.session()
    name = "fee" if args.control else "length"
    a.must("CREATE FUNCTION fee(text) RETURNS int RETURN 5; CREATE TABLE fees (amount int)")
    a.must(f"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO fees SELECT {name}('hello'::varchar)")
    new_fee = f"CREATE FUNCTION {name}(varchar) RETURNS int RETURN 7"
    change = b(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {new_fee}; DELETE FROM fees; COMMIT")
    charge = a("COMMIT")
verdict(change == charge == "ok", f"the change got {change}, and the charge {charge}")
