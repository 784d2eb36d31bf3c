# W1700: `import` shut out a database's users, or let others in

A model testing the mends of import found it. No release has it.

## How it showed
A source that was closed to `PUBLIC` was imported into a database in use, whose roles then lost `CONNECT`. An open source opened a closed database, and an ordinary owner lost its database to the source's superuser.

## Cause
The mend of [Y3](Y3-import-dropped-the-databases-rights.md) replaced the database's rights without looking at those that it had.

## Fix
An import into a database with relations is refused if it would change an ordinary owner, take a right from `PUBLIC` or lower the connection limit. Keeping the wider rights instead would have brought Y3 back.
What has been withheld from `PUBLIC` here is never granted. Grants to the source's roles by name, and the database's settings, are still copied.

## Test
`a_database_in_use_is_neither_closed_to_its_users_nor_opened_to_others`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
