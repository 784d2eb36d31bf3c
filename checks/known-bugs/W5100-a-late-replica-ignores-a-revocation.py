"""checks/PROMISES.md, 67: "Roles, passwords and grants bind on replicas too, and are always the newest."

A clerk has begun a REPEATABLE READ transaction on a replica, and has read no table. The replica loses its link to the writer,
and the clerk's rights are revoked. Seconds later the clerk reads the table for the first time. The control cuts no link.
"""

import time

from recovery_rig import Networked
from rig import Session, args, verdict

with Networked() as c:
    admin = c.session("db-1")
    admin.must("CREATE TABLE cards AS SELECT 4111 AS number; CREATE ROLE auditors; GRANT SELECT ON cards TO auditors")
    admin.must("CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE auditors")
    clerk = Session(c.dsns["db-2"], user="clerk", password="secret")
    clerk.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    if not args.control:
        c.cut(["db-2"], ["db-1"])
    admin.must("REVOKE auditors FROM clerk; REVOKE SELECT ON cards FROM auditors")
    time.sleep(8)
    answer = clerk("SELECT * FROM cards")
    verdict(isinstance(answer, list), f"8 s after the REVOKE the clerk got {answer}; the writer is {c.writer()}")
