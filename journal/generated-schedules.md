# Generated schedules of concurrent sessions

**Decision.** We generate schedules of two to four sessions, and judge each one twice: by invariants that need no
second server, and by PostgreSQL 15 for as long as the two may be expected to agree. The tool is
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
first reported, did not come up in 125,000 schedules. It needs one index, one query and one write to line up, and
the general mix is too thin for that. One seed in 19 therefore makes a SERIALIZABLE schedule of only such steps, in
which each session writes one table and reads the other. Of the first 201 of those, four show the fault after
`REINDEX INDEX`, plain or concurrent, beginning with seed 950. Seed 4,560 is the first to show it after `DROP INDEX`.
The other seeds kept their schedules.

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

## A million schedules

We ran seeds 1,000,000 to 1,999,999 on twenty machines of 8 cores, in 6 to 11 minutes each, with the server and
the checker of commit 457dbe2. Every schedule was compared with PostgreSQL 15. Ninety broke a rule: 87
`differs-from-postgresql` and three `no-serial-order`. None shows a lost write, a wrong index or a false constraint.

One of the three was still being shrunk when its machine was stopped, so we had neither its seed, which the tool now
prints first, nor that machine's summary. Running the same 50,000 seeds again with the same commit found it at the same
point: seed 1,934,725, a fault of the checker. A transaction that only read had taken its snapshot in a block that was
then undone. The search for a serial order placed it at its first surviving statement, and gave up after 2,000 other
orders. The search now starts with a reader at its first query, undone or not, and with that change alone the old
server passes the seed.

Someone who wrote neither the generator nor the mends read the other 89 reports. The verdicts come from that reading.

| Verdict | Reports | What happened | First seed |
|---|---|---|---|
| Ours, mended | 2 | A SERIALIZABLE writer read a view's old query after waiting for its replacement, and committed | 1,090,215 |
| Ours, mended | 14 | `FOR KEY SHARE` did not conflict with a change of a unique column | 1,021,106 |
| Ours, mended | 4 | `LOCK TABLE` got its lock by a right that was revoked while it waited | 1,123,790 |
| Ours, not mended | 2 | Above READ COMMITTED, `FOR KEY SHARE` returns the snapshot's row after such a change has committed | 1,461,646 |
| Harmless | 14 | PostgreSQL locks more than it needs, or fails with `40001` where we skip a locked row or find the parent in place | 1,063,188 |
| Harmless | 9 | We refuse to change a foreign key's type while it has deferred checks | 1,195,061 |
| Harmless | 3 | An old orphan under a `NOT VALID` key is updated twice | 1,044,660 |
| Harmless | 3 | A trigger's function is replaced during a wait | 1,509,077 |
| Harmless | 2 | A unique index is not built yet | 1,544,018 |
| Harmless | 2 | A statement has two faults, and the other is reported | 1,223,578 |
| PostgreSQL's timing | 17 | It takes its snapshot before a wait for a table, and we take ours after it | 1,000,524 |
| PostgreSQL's timing | 8 | It acts on an outdated cache of its catalog | 1,189,790 |
| PostgreSQL's timing | 6 | It waits at another point of the request | 1,049,908 |
| PostgreSQL's fault | 1 | It forgets a deferred check when the column's type is altered, and commits an orphan | 1,617,058 |
| The checker's fault | 2 | An allowed effect of DDL after the snapshot shows only in a later request, through a held cursor or a sequence | 1,726,576 |

The view had already been mended by 0061e94, for the sake of privileges. Looking for its kin found one that no seed
had shown: a SERIALIZABLE writer could read a table without a column that had since been added, and commit. Such a
read now counts as overwritten. Refusing the read would have been simpler, but it would also fail
transactions that only read, which are right as they are.

A change of a unique column now takes the stronger row lock when it finds that the value differs. Taking it whenever
the column is assigned would make clients that write back every column wait for each new child. At first the update
kept its weaker lock while it waited, and so deadlocked with a holder of `KEY SHARE` that went on to update the row.
It now frees that lock before it waits, and starts on the row again if it has changed meanwhile, as PostgreSQL does. An
upsert or a `BEFORE` trigger cannot start again, so there the lock goes by the assigned columns, also as in PostgreSQL.

The nineteen machines that printed a summary ran 950,000 schedules of 26,844,887 requests, and replayed 297,100 of
them serially. PostgreSQL agreed on 22,859,015 requests, or 85%. Of the comparisons, 258,736, or 27%, ended early,
and after that point only the invariants judged the schedule.

| Why the comparison ended | Schedules |
|---|---|
| One server waited and the other did not, or at another point | 166,079 |
| Our serialization failure | 49,155 |
| PostgreSQL's serialization failure | 17,786 |
| A deadlock | 8,379 |
| Two waiters, between which each server chooses | 8,128 |
| DDL after the snapshot | 4,760 |
| PostgreSQL's outdated catalog | 2,405 |
| A table in use | 975 |
| Not supported | 822 |
| Rights checked when preparing | 185 |
| The order of rows | 46 |
| An index that failed to build | 16 |

The same reading narrowed five allowances, each of which could have hidden a wrong answer.

- A request on which the servers agreed could excuse another's difference in the same round.
- Two waiters excused every later difference in the schedule. They now excuse only the transactions that were open.
- So did a wait in a request of several actions, which is now limited in the same way.
- Any DDL after the snapshot, even a comment, excused different rows from a plain read or write.
- A `NOT VALID` key excused any missing `23503` in an update. It now takes two writes of children in one transaction.

That million ran before these changes, and before DDL could run concurrently, so we ran another.

## A million and a half more

We ran the same seeds with commit 88c81b7, whose generator gives them other schedules, in 8 to 15 minutes on each of
twenty machines. Seeds 2,000,000 to 2,499,999 followed with commit dfca191, which has the first two mends below. Every
schedule was compared with PostgreSQL 15, and every failure was shrunk and read. **No invariant was broken.** All 135
reports are `differs-from-postgresql`.

| | 88c81b7 | dfca191 |
|---|---|---|
| Schedules | 1,000,000 | 500,000 |
| Replayed serially | 310,903 | 173,468 |
| Requests | 28,258,137 | 14,167,862 |
| Requests on which PostgreSQL agreed | 24,685,874 | 12,324,241 |
| Comparisons that an allowed difference ended early | 239,863 | 125,540 |
| Reports | 100 | 35 |

| Verdict | Reports at 88c81b7 | At dfca191 | What happened | First seed |
|---|---|---|---|---|
| Ours, mended | 23 | 0 | `REINDEX CONCURRENTLY` failed with `40001` after waiting for DDL that refers to its table, such as a new view | 1,010,209 |
| Ours, mended | 3 | 0 | An upsert that assigns a key its own value did not keep out `FOR KEY SHARE` | 1,354,205 |
| Ours, mended | 0 | 1 | `CREATE TABLE AS` waited for any open transaction that had run another | 2,399,018 |
| Ours, listed in `docs/sql.md` | 9 | 5 | A foreign key's type is changed while it has deferred checks. We refuse, or leave the check to the commit | 1,021,634 |
| Ours, [mended since](ddl-in-old-snapshots.md) | 2 | 1 | Above READ COMMITTED, DDL goes by the snapshot in deciding whether an object exists | 1,242,417 |
| Harmless | 8 | 7 | Several statements wait for one table, and the servers let them go in different orders | 1,126,458 |
| Harmless | 8 | 2 | A statement has two faults, and the other is reported | 1,036,445 |
| Harmless | 7 | 3 | PostgreSQL locks more than it needs, or fails with `40001` where we skip a locked key or find the parent in place | 1,046,763 |
| Harmless | 3 | 1 | The servers wait at different points of a request | 1,024,572 |
| Harmless | 0 | 2 | Widening an integer rebuilds no index here, so a unique one whose build had failed does not fail again | 2,014,314 |
| PostgreSQL's timing | 12 | 8 | It takes its snapshot before a wait for a table, and we take ours after it | 1,102,049 |
| PostgreSQL's timing | 13 | 2 | It finds a constraint broken by a version of a row that has since been replaced. Our answer is that of running the transactions in turn | 1,297,102 |
| PostgreSQL's timing | 10 | 3 | It acts on an outdated cache of its catalog | 1,006,811 |
| PostgreSQL's fault | 2 | 0 | It commits an orphan after the column's type is altered, or keeps a held cursor after a failed commit | 1,461,423 |

We added no allowance for any of these.

The first of them led to a worse bug, which no seed had shown. `REINDEX TABLE CONCURRENTLY` copied every index's
definition when it began. If a column was renamed during the first build and its name given to a new one, a later index
on an expression was filled from the wrong column, and queries missed rows. The generator gives each name back at once,
so it cannot make that schedule. The statement now carries only oids from one transaction to the next, and each step
reads the newest catalog and can be repeated. Holding a lock throughout, as PostgreSQL does, would also have mended it,
but our table locks end with their transaction.

## After temporary overlays and the three crates

Two shorter runs, of five lanes on a shared machine, followed those changes. The second has the mends of
[DDL in an old snapshot](ddl-in-old-snapshots.md). Every schedule was compared with PostgreSQL 15, no invariant was
broken, and we added no allowance. The generator makes temporary tables, but no long key and nothing large enough to
spill, so for those two features the runs show only that they have not harmed the rest.

| | a8c9b8e7 | c5c7d0c2 |
|---|---|---|
| First seed | 3,000,000 | 3,100,000 |
| Schedules | 38,556 | 49,110 |
| Replayed serially | 13,503 | 17,060 |
| Requests | 1,090,882 | 1,392,833 |
| Requests on which PostgreSQL agreed | 950,641 | 1,211,729 |
| Reports | 4 | 1 |

All five reports are of kinds that the earlier runs had shown.

| Verdict | What happened | Seed |
|---|---|---|
| PostgreSQL's timing | It takes its snapshot before a wait for a table | 3,000,541 |
| Harmless | Two statements wait for one table, and go in another order | 3,001,029 |
| Ours, listed in `docs/sql.md` | We refuse to change a foreign key's type while it has deferred checks | 3,002,806 |
| PostgreSQL's timing | It finds a check broken by a version of a row that has since been replaced | 3,031,465 |
| The checker's fault | An allowed effect of DDL after the snapshot shows only later, through a held cursor | 3,144,018 |

## Wrong guesses

- The first version took the restricted role with `SET LOCAL ROLE` around each statement, and in 25,000 schedules
  never used a revoked right. With sessions that keep the role, and revocations in every schedule that has one, it
  took under 1,000.
- We expected the serial replay to find the SERIALIZABLE bug. That needs a whole cycle of conflicts to form by chance,
  and it took 37,039 schedules. Ledgerline promises more, namely that a writer's reads still hold when it commits, and
  checking that needs only one conflict.
- We looked for the first million's last failure among the 720 seeds that were running when it was counted, and took it
  for a race when they passed. It was no race. Its search for a serial order took about 100 seconds, so it was counted 10,000 seeds late.
