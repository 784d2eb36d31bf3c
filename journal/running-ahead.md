# One row at a time, only where it can be told

**Decision.** An operator gives one row at a time if it, or any operator beneath it, locks a row, writes one or
calls a function that needs the session. All others keep their batches of 256. `WITH` queries, writes in `WITH`,
cursors and SQL functions in a select list run only as far as they are read.

## The problem

A comparison with PostgreSQL 15 found four wrong answers with one cause. The job queue of the Que
library, `WITH x AS (SELECT pg_try_advisory_lock(id) …) … LIMIT 1`, took 1,000 locks and not one. A
spending limit checked by a function in an `INSERT`'s `WHERE` was overrun, 100 against 30, because the
function was called for a whole batch before the first row was written. A cursor computed its first row
at `DECLARE`, so its function saw stale data, and with `FOR UPDATE` it gave a row that the transaction
had since changed.

The executor's rule had been that an operator makes no more rows than it is asked for. That is not
enough: a write asks for a batch, and then changes what the later rows of that batch should have seen.

## The options

| Option | Verdict |
|---|---|
| One row at a time everywhere, as PostgreSQL does | Scans, joins and aggregates would pay for what they cannot show. Not measured |
| One flag for the whole plan | Functions are volatile by default, so `SELECT f(sum(x)) FROM large` would scan row by row. Not measured |
| One flag for each operator, set if its subtree has an effect | Chosen. `Source::pull` caps the batch, so no operator has to know |

Any user's function counts, whatever its declared volatility, and so does a built-in that reads the
session, such as `currval` or `current_setting`. `random()` and the clock do not count.

A `WITH` query now keeps its operators in the statement's state, with a spool that grows. A write in
`WITH` became an operator too. PostgreSQL's manual calls the order of such writes unpredictable, and at
first we meant to leave them whole on that ground. But which statement triggers fire, when a statement
updates one table twice, follows from that order, and no simpler rule gave PostgreSQL's answers.

## What it costs

These are the best of seven runs over 200,000 rows, in the `quick` profile. The machine was heavily
loaded by other work, and the later build has unrelated changes too, so a tenth either way is noise.

| Statement | Before, ms | After, ms |
|---|---|---|
| A filtered sum | 20 | 18 |
| A `WITH` query that is read twice | 48 | 40 |
| A count under `random() < 0.5` | 22 | 23 |
| A sum of a PL/pgSQL function | 110 | 146 |
| A count of a SQL function's set | 133 | 143 |
| A count of rows locked `FOR UPDATE` | 198 | 243 |
| `WITH d AS (DELETE … RETURNING *) INSERT …` | 440 | 716 |

`pay_ride`'s statements build no operators, so the rule does not reach them. A profile of 400,000 calls
took 29,000 samples before and 29,500 after. The best time for 20,000 calls was 255 ms and 275 ms.

## What went wrong, and what PostgreSQL turned out to do

- PL/pgSQL's `FOR` reads 10 rows ahead and then 50, but one at a time in a routine that may commit and
  from a cursor. A volatile query can tell, so we use the same numbers. Reading singly made a plain loop
  a third slower (147 ms against 197), so a loop over a query with no effects always reads ahead.
- Once a write in `WITH` runs on demand, it can run inside the main write's own `SET` or `WHERE`, and
  change the very row that is about to be updated. The main write looks again just before it writes.
- A paused function can outlive the savepoint in which a cursor called it, and with it its locks.
  Fetching on is refused.
- We assumed that PostgreSQL leaves a volatile condition outside a subquery that locks rows. It moves it
  inside, beneath the locks. We do not follow: `OFFSET 0` is how applications forbid that move.
- `RETURN QUERY` must refuse other modifiers than the row type's, so variables and fields had to carry
  theirs. Trusting an anonymous record's let 9.25 into a `numeric(5, 1)` column, since such records have
  one type whatever their modifiers. PostgreSQL 15 stores that value too; we round it.

## Differences that were kept

- **A failing constant that no row reaches.** The statement's answer does not depend on it, SQL does not
  require it to be evaluated, and to fail where PostgreSQL does not would be worse than the reverse.
- **`CACHE` on a sequence.** It permits gaps and disorder, and promises neither.
