# N137: `ON CONFLICT DO NOTHING` may overlook an update, and waits by chance

Found by a model reading the project's records.

## How it showed
`ON CONFLICT DO NOTHING` may overlook an update, and waits by chance behind a mere `FOR UPDATE`: "nearly always" once the holder has written tens of thousands of rows. `READ COMMITTED` can fail with `40001` after 200,000 changes on the node, which is seconds at peak. (`docs/sql-differences.md`)

## Cause
Rows carry no version. What others have written is known only from bounded records in memory: a filter of each open transaction's writes, notes of the last 200,000 deletions, and the last 128 MB of commits.

## Fix
In part.
- **The wait by chance is mended.** A transaction lists exactly the rows that it has locked and not written, up to 100,000.
- **The `40001` is rarer.** Where the notes of deletions are gone, the recent commits are searched, and a row whose key none of them deleted has stayed.
  It remains for a row that was replaced, for one that a large commit rewrote whole or from disk, and for a statement older than 128 MB of commits. Guessing there could update the wrong row.
- **The overlooked update is open.** An update that changed no value leaves no trace once its commit is forgotten, short of a version in every stored row.
  Failing whenever the row's page has changed would refuse retries that PostgreSQL accepts. The outcome is that of a serial order.

## Test
`a_duplicate_waits_for_a_writer_of_its_row_and_not_for_a_mere_lock` and `an_update_outlasts_a_purge_of_other_rows`.
What remains is a stated difference or limit, and its script is deleted. [The verdict](../rows-views-and-revocations.md#five-verdicts) compares it with PostgreSQL.
