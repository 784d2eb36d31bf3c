# W9850: a grouped call sees a revocation's rows, and keeps the revoked right

Found by the generated crowd of grouped calls, on new seeds and a crowded machine: histories 7200006, 7300039 and 7300047. No release had it.

## How it showed
One transaction updates a row and revokes a role's right on another table. A routine of that role reads the updated row, and then writes to the other table.
With groups, 33 of 5,323 calls did so in 20 s. Without them none of 5,556 did. PostgreSQL refuses such a call too, since it takes up changes of the catalog when it locks the second table.
The call was always sent before the revocation was acknowledged, and the window is the life of one group.

## Cause
`GroupRunner::admit` compares the catalog once, as the group begins. A group then takes up later commits' rows when it takes its turn, is repaired, runs again or resumes.
A table's lock keeps most DDL out meanwhile. `GRANT`, `REVOKE` and `CREATE OR REPLACE FUNCTION` take no lock that conflicts with a group's. So the group stands after that commit by its rows
and before it by its catalog, which breaks R28.

## Fix
A group that writes compares the catalog again after each check (`confirm_catalog` in `sql/src/group/wave.rs`). If a statement that has run was compiled for another, the calls leave.

## Test
`a_call_leaves_if_its_right_is_revoked_while_its_group_waits_for_the_turn`.
