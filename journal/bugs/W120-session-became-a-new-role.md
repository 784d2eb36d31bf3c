# W120 and W121: a session took a new role or sequence for a dropped one with the same OID

## How it showed
Once the counter of OIDs could go round (X5), a session whose role had been dropped became whichever role was next given
that OID, even a superuser (W120). In the same way, `currval` and `lastval` gave a dropped sequence's value for a new
sequence that the session had never drawn from (W121). No release had either bug.

## Cause
A session knew its roles and its sequences by OID alone. It can be idle for a whole lap, so it need never see a catalog
in which the OID is free.

## Fix
A role and a sequence record the lap in which their OID was drawn, and the two numbers together never come again.
`currval` remembers values by both. A session notes the lap of each role that it logs in as, sets or runs a function as.
Whenever its catalog changes it compares those, and ends with 57P01 if one of the OIDs now means another role.

Other things that are kept by OID were looked at too. Trees and sequences' counters are not named by OIDs, plans are
dropped by the catalog's generation, and a role that owns or is granted anything cannot be dropped.

## Cost
Two stored fields, which are written only after the first lap. A session also ends if it had long since stopped using the
dropped role. Until its next statement, `pg_stat_activity` shows it under the new role, which may end it.

## Test
`a_session_of_a_dropped_role_does_not_become_a_new_role_with_the_same_oid` and
`currval_of_a_dropped_sequence_is_not_that_of_a_new_one_with_the_same_oid`, in `crates/server/tests/server/oids.rs`.
