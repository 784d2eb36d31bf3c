# W5102: a reattached partition keeps a key disabled

Found by a model testing the mends of failover and dumps.

## How it showed
A partition of a referenced table was detached between `DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL`, and later attached again. Deleting from it then left an orphan, where PostgreSQL gives `23503`. `verify` reports both the key and the orphan.
It came with the mend that lets `DISABLE TRIGGER ALL` stop foreign keys. PostgreSQL also enforces a key again once its column changes type, and asks the root, not the partition, whether a row that moves between partitions cascades.

## Cause
`disable_keys`, in `sql/src/ddl/table/alter.rs`, notes the key on each partition, and only `ENABLE TRIGGER ALL` clears that. `DETACH PARTITION` does not.

## Fix
A detach forgets the disabled keys that no longer concern the table. A key whose column is retyped still stays disabled, where PostgreSQL enables it; `verify` names it.

## Test
The end of `crates/sql/tests/scripts/accepted_definitions.sql`.
