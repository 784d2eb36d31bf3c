# A subscription ran a partition's checks as the parent's owner

## How it showed
Found by a model testing rights. A tenant's check updated a closed table, in the first copy and in the stream.

## Cause
The worker took the owner of the table that was named. Its code could also `SET ROLE`.

## Fix
Compiled rules carry their role, and a worker takes it once a row is routed ([design](../rules-of-a-write.md)). Taking
the leaf's owner would have opened the opposite hole. The role is fixed as in a `SECURITY DEFINER` function. Where the
roles of a tree differ, each row costs two changes of role.

## Test
`subscription_workers::a_tenants_check_runs_as_the_tenant_whichever_table_of_the_tree_it_owns`, in the server.
