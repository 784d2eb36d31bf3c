# A database that `import --return` has closed refuses some changes of roles and databases

Found by a model testing clients and connectors.

## How it showed
- **Promise:** `migrate.md`, "Its roles and databases can still be changed".
- **Seen:** `ALTER ROLE … RENAME`, `ALTER DATABASE … OWNER` and `REVOKE CONNECT` get `25006` there.
- **Control:** the same before `--return`. **How often:** 3 of 3.
- **Cause:** `sql/src/closed.rs` lets only some of those statements through.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13113-a-database-that-has-returned-refuses-changes-of-roles-and-databases.py) is expected to fail.
