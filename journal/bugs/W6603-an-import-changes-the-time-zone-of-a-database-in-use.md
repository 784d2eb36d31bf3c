# W6603: an import changes the time zone of a database in use

Found by a model testing the mends of imports.

## How it showed
Ledgerline's database had tables and clients. A source whose `postgresql.conf` had `Europe/Berlin` and `iso, dmy` was imported beside them.
The clients' `'03/04/2027'` then became 3 April in place of 4 March, and their midnight moved by an hour. Neither `--check` nor the import said so, and `--abort` did not undo it.

## Cause
W6103's fix, `plan_server_settings` in `import/database.rs`, stores the server's settings whether or not the database has relations. `harms_to` looks only at its owner, rights and limit.

## Fix
None yet. Import into a new database, or first store the present values for this one.

## Test
`checks/known-bugs/W6603-an-import-changes-the-time-zone-of-a-database-in-use.py`, which is expected to fail.
