# Row security and column privileges

**Decision.** The binder puts a table's policies in a filter beneath the barrier that `security_barrier` views already had. Any condition above the barrier
may still give an index its range. A write's checks are planned with its statement, and kept beside the table's other rules.

**Problem.** Schemas with many tenants, and audits, need both features, and both were refused. Hiding rows is easy. The work is in keeping them from a
query's functions, errors and plans without turning each look-up into a scan.

## Options
Only the chosen one of each was built, and none was timed.

| Question | Rejected | Chosen |
|---|---|---|
| Order of conditions | A security level on each condition, as PostgreSQL has. Every place that sorts, copies or hashes by conditions would have to keep it | A barrier operator. What does not know it cannot look beneath it, so an oversight costs speed and no secret |
| Which conditions reach an index | Only the barrier's plain comparisons. `id = ANY ($1)`, `id = $1 + 1` and `lower(email) = $1` would scan. Trusting every operand that reads no column, as PostgreSQL does, lets `secret = 5 AND 1 / $1 = 0` tell of a hidden row | All of them, for the range alone. Its ends are computed before the scan, from no row. What the range does not imply is tested above the policies |
| Statistics | Using them for leakproof conditions. The estimator evaluates conditions on sampled rows, hidden ones among them, and `EXPLAIN` shows the result | None, for the whole statement. Its joins are ordered greedily |
| `row_security` | A part of each plan's key, which every statement would compare | A plan names its first secured table, and the setting is read when it runs |
| A policy that is newer than the snapshot | Applying it, though it may name objects that the snapshot lacks. Or keeping the old one, for as long as a client keeps a transaction open | `40001`, for the roles that either version binds |
| A policy's text after a rename | A view's way, which wraps each changed relation in a subquery. The policy's own table is in no `FROM` | The binder says which relation each reference means, and those are written anew. The guard of [stored SQL](stored-sql.md) refuses the rest |
| When a column's privilege is checked | On the finished plan, which has dropped the columns that nobody reads, and mixes a view's columns with its table's | As each name is resolved. A role with a grant on the whole table pays one test of an empty list |

## Where the obvious way leaks
- Conditions that never wait are tested first, and most policies wait, for a subquery or a function. So a policy cannot be one more term of a filter, nor of the
  test that is repeated on a row which changed before its lock.
- `AND` goes on after a null. In that repeated test the policy is wrapped in `IS TRUE`.
- `FOR UPDATE` repeated no test beneath a barrier, since a view's locks are inside it. A table's are outside.
- `EXPLAIN ANALYZE` counts the rows of the scan beneath a policy's filter, which tells whether a hidden row has a given value. Those counts are left out.
- An upsert's `WHERE` reads the row in its way. That row must first pass the policies for `SELECT`.

## What a dump showed
The first tests passed, and a dump of harder policies then found four faults. `tableoid` was written back as a number. Renaming an enum's label left a policy
unreadable. `EXISTS (SELECT * …)` over a join kept columns from being added, and a bare whole row kept its table from being renamed.

## Grant options
A grant records its grantor, or none for the owner, so older volumes read unchanged. A revocation does not follow grants from its grantee, as PostgreSQL's does.
It keeps those that a chain of options still leads to from the owner. That one rule also covers a column's grants that rest on the table's, and the test for cycles.
