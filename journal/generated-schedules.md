# Generated schedules of concurrent sessions

We generate schedules of two to four sessions, and judge each one twice: by invariants that need no second
server, and by PostgreSQL 15 for as long as the two may be expected to agree. The tool is
[`crates/schedules`](../crates/schedules/README.md).

## The problem

An hour's reading of commit 68709a9 found a `DO` block that lost an acknowledged row, an update that a changed
key made vanish, write skew under SERIALIZABLE, and a row that never existed. The 132,000 generated expressions
and statements had missed them all, because each needs two features or two sessions. The 51 written schedules
missed them because they test only what their author thought of.

## The options

**Compare with PostgreSQL alone.** The servers are allowed to differ in waits and in serialization failures, and
after one such difference nothing more can be compared. In 8,000 schedules that ended 2,204 comparisons early,
1,404 of them at a wait, and left 15% of the requests unjudged. Those are the requests after a collision, which
are the ones that matter most. So the comparison cannot be the only judge.

**Write a model of SQL.** It would have to know triggers, cascades and DDL, and each new feature would have to be
written twice. We did not try it.

**Let the rows carry their history.** Each row has a tag that never changes and a list of the writes that made it,
as in Elle, and each write returns what it wrote. The checker then needs only the rules of visibility: which
versions may be current for a statement, given when each transaction committed. It judges every request at every
level, whatever waited. A feature only has to say what kind of effect it has. We chose this, with PostgreSQL and a
serial replay to judge what it cannot, such as a trigger's output or an error's code.

A step that blocks is detected by asking `pg_locks`, which both servers have, and never by a sleep. Each lane has a
real cluster of its own, and not a node inside the tool, so that any build can be tested, the old one included.
Schedules cannot share a server, since transactions with DDL wait for each other.

## What it finds in the old code

These are the first seeds, counting from zero, that showed each known bug in 68709a9. The run had 30,000 schedules
and no PostgreSQL. None of the cases is scripted.

| Bug | First seed |
|---|---|
| DDL that an exception block undid stays in the session's catalog | 129 |
| A waiting update loses a row whose key changed | 611 |
| A snapshot keeps a revoked right | 785 |
| A SERIALIZABLE writer commits after reading a tree that DDL had replaced | 4,743 |
| REPEATABLE READ shows a row that never existed | 9,958 |

The fourth appeared after a table was rewritten or truncated. The same fault after `DROP INDEX`, which is how it was
first reported, did not come up in 125,000 schedules. It needs one index, one query and one write to line up, so
the mix is weak there, and a written schedule guards it.

## What it found that nobody knew

- **`CREATE INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY` could leave a wrong entry in a valid index,** so a query
  returned a row twice. A statement that was planned before the index existed waited for a row, a later statement
  entered that row in the index, and the older one then changed the row without removing the entry. It took three
  sessions, and came up once in 60,000 schedules. The usual cure is a phase in which writers only remove entries.
  We give the index a new tree instead, at the moment when the build has outwaited all writers, which needs no new
  state in the catalog.
- **A transaction above READ COMMITTED lost its snapshot by building something.** After its own `REINDEX`, change of
  primary key or `CREATE INDEX`, it saw newer rows, missed older ones, or failed with `XX002`. Queries now do without
  such an index. Reading such a table fails with `40001`, and only if it was written after the snapshot.
- `SET CONSTRAINTS` took the transaction's snapshot, which PostgreSQL leaves to the first query.
- `REINDEX INDEX` copied the whole table, and marked every other index of it valid too.
- Two wrong SQLSTATEs, for a missing index and for a missing enum label.
- Five differences of timing, which give no wrong row and which we listed in `docs/sql.md` and did not mend: `55006`
  for a table in use, rights that are checked when a statement is prepared, a unique index that is not built yet,
  old orphans under a `NOT VALID` foreign key, and a trigger's function that is replaced during a wait.

## After the mends

Seeds 60,000 to 119,999 gave ten reports. One was a mistake in the serial replay, and nine were differences of timing
or PostgreSQL's own outdated caches, for which `check/postgres.rs` now has allowances. The next 60,685 seeds gave
none. All of them were compared with PostgreSQL, which agreed on 85% of their 1.7 million requests before an allowed
difference ended each comparison.

| Twelve lanes, on 32 cores shared with other work | Schedules a second |
|---|---|
| Every schedule compared with PostgreSQL, in two runs | 184 and 245 |
| Invariants alone, on the old code | 475 |

As a test of the checker we gave it PostgreSQL itself to judge. It reported 49 of 2,500 schedules. We read the first
for each rule: two were table rewrites that a snapshot sees wrongly, one was an internal error after a race between
DDL, and one broke only the rule that is stricter than PostgreSQL's promise.

## Wrong guesses

- The first version took the restricted role with `SET LOCAL ROLE` around each statement, and in 25,000 schedules
  never used a revoked right. With sessions that keep the role, and revocations in every schedule that has one, it
  took under 1,000.
- We expected the serial replay to find the SERIALIZABLE bug. That needs a whole cycle of conflicts to form by chance,
  and it took 37,039 schedules. Ledgerline promises more, namely that a writer's reads still hold when it commits, and
  checking that needs only one conflict.
