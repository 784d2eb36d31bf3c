# Y2: `import` dropped `BYPASSRLS`

A model testing roles and rights found it in 0.2.0.

## How it showed
A role that summed 60 on the source summed 10 after the move.

## Cause
The list of attributes lacked it.

## Fix
It is copied, and so are roles' comments. Every column of `pg_authid` is now accounted for.

## Test
`generated_roles_have_the_same_rights_after_two_databases_have_moved_in`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
