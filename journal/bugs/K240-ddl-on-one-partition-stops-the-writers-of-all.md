# DDL on one partition stops the writers of all

Found by a model that tried the admitted bugs on real processes.

## How it showed
An open `CREATE INDEX` or `TRUNCATE` of one partition blocks an insert through the parent into another. It needs: plain use.

## Cause
`ddl/access.rs` locks the ancestors. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K240-ddl-on-one-partition-stops-the-writers-of-all.py) is expected to fail.
