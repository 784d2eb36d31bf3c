# Y19: `import` applied a role's settings for one database to all

A model testing roles and rights found it in 0.2.0.

## How it showed
A role had another `app.tenant` in each of two databases. After both had moved, it saw the first tenant's rows in the second.

## Cause
`IN DATABASE` was left out, and settings were copied only for new roles.

## Fix
A role's settings for a database are copied with that database, whether or not the role is new.

## Test
`generated_roles_have_the_same_rights_after_two_databases_have_moved_in`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
