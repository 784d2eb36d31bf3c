# A load into a new partition read its own rows through the parent

## How it showed
Found by a model testing partitions. Filling a new or truncated partition from its parent committed 19,882 rows in
place of 10,000.

## Cause
A load puts its rows straight into a new table's pages if its statement does not mention that table again. Mentions
were compared by oid, so an ancestor did not count.

## Fix
Mentions are compared by `Catalog::share_rows`. The other comparisons of tables' oids were read too. The mark that a
large `COPY` has been read by a stable function had the same fault, which by reading gave a false `40001`; it has no
test of its own. I2 and I15 are the others.

## Test
`crates/sql/tests/schedules/write_effects.txt`.
