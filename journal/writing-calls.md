# Where a function may write

## The problem
`SELECT … FROM ride JOIN pay(ride.id) p ON NOT EXISTS (…) JOIN receipt ON receipt.id = p` charged each ride 50 times, once for each receipt.
`WHERE pay(id) AND is_due(id)` paid the bills that were not due. `UPDATE … WHERE state = 'approved' AND pay(id)` paid a bill whose state was null,
and answered `UPDATE 0`. All three came from comparing the tables that such statements leave with PostgreSQL's.

The aim had been to make the same calls as PostgreSQL. That cannot be reached, because PostgreSQL's count changes with its statistics and settings.
Each mend moved one guard in one shape of join ([W700](bugs/W700-a-guard-that-reads-no-row-came-after-the-call.md),
[W701](bugs/W701-a-lateral-call-came-before-its-guard.md)), changed the estimates, and so changed the order of other joins. The 50 charges were caused by such a mend.

## Two rules
1. A row is dropped at its first top-level condition that is false or null. A filter had been computed as one three-valued `AND`, which goes on after a null.
2. A function that writes runs once for each row that passes all the conditions that do not depend on it. Where the plan cannot guarantee that, its first
   write fails with `0A000`. In a join, "row" means a row of the tables that the call reads, which is how PostgreSQL's manual defines a lateral item.

## The options for the second rule
Only the last was built. The others were rejected by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Go on imitating PostgreSQL | It needs its statistics, its inlining and its costs. [W705](bugs/W705-conditions-are-not-ordered-by-cost.md) records an attempt that mended one form and broke three |
| Refuse when planning | Functions are volatile by default, so it would refuse harmless look-ups |
| Let only single tables and select lists write | It refuses `FROM bill JOIN line … WHERE pay(bill.id)`, which has one sensible meaning |
| Semi-join the call's table to the others, call, and join them again | It needs no memory. But a semi-join is driven by its left side, so `orders JOIN users … WHERE users.id = 5 AND f(orders.id)` would read all orders, and the other tables are read twice |
| Call once for each distinct argument | Two bills with one payee would get one payment |
| **Join first, then call, and remember each result by the identity of the rows that it reads** | Chosen |

## How it works
- `plan/call_order/` takes a join apart, through its subqueries, into tables, conditions and volatile steps. The ordinary planner joins the tables that are tied to a step's input, with all
  their conditions. A table that only the result finds, or that nothing ties, is joined afterwards, and is first only asked whether it has a row.
- `plan/row_identity.rs` decides which joined rows share a call, [by one proof](#one-proof-in-place-of-the-cases). The three readings below are of the design that it replaced.
- A call is unfenced unless `lower_once` marks it, and rewriting an expression drops the mark. The ordinary planning of joins marks nothing, nor does an operator that
  keeps a guard above a call. So a shape that was overlooked gets an error.
- A `WITH` query and a subquery with a `LIMIT` keep their own conditions. Otherwise an outer filter would decide which of a claimed batch is paid.
- **No handler catches the refusal.** `EXCEPTION WHEN OTHERS THEN RETURN false` is a common way to write `pay`, and would turn the refusal into a skipped payment.
  A handler around the whole query would do the same, so the error passes those too.
- **A row can change between a call in `WHERE` and its lock.** PostgreSQL then keeps the write for a row that it leaves out, or writes again. Locking before the call would make every
  harmless look-up wait for rows that it rejects. So the statement fails with `40001`, and only if a function did write.

## What each change gains by itself
| Change | Gain |
|---|---|
| The first rule | Five of the fourteen reduced cases: an update by key, a guard that finds no row, an upsert, a cast and a partial index |
| Ordering and remembering, with no condition across a `LIMIT` | Eight more get PostgreSQL's value, including five for which a refusal would do |
| Sharing the results among the outer rows of an `EXISTS` | The last one. Of the generated statements of that form, 4,032 of 4,621 were refused before it, and 116 of 2,317 are now |
| Giving the branches of a `UNION ALL` their own keys | A look-up of one row of 200,000 with a volatile condition takes 1 ms again, from 43 ms |

`generated_calls.rs` puts a call in one of thirteen places among up to four of 21 joins and guards, and compares its calls with a model.
With `LEDGERLINE_CALL_SEEDS=300`, none of 30,000 statements made a wrong call, and 4,219 (14.1%) were refused:

| Place of the call | Refused |
|---|---|
| A select list, a subquery's output, `FROM`, a lateral subquery, a left-joined function, a limited batch | 0 of 13,818 (0.0%) |
| A condition, or a subquery in one | 645 of 11,595 (5.6%) |
| Beneath `DISTINCT` or `UNION ALL`, in a subquery that is joined or filtered | 3,574 of 4,587 (77.9%) |

In a condition, the test accepts a refusal only if the statement has a second volatile function as a guard.

## What it costs
These are single runs of the `quick` profile on a machine with a load of over 100, before and after, so only large ratios mean anything.
`f` is a volatile PL/pgSQL function that only returns its argument. There are 200,000 orders and 20,000 users.

| Statement | Before | After |
|---|---|---|
| `pay_ride`, user CPU for one payment, four alternating runs of 60,000 | 72 to 80 µs | 72 to 82 µs |
| `f` tests each order | 215 ms | 278 ms |
| `f` tests the user of each joined order, and so is called a tenth as often | 426 ms | 240 ms |
| `f` tests each joined order, and each result is remembered in vain | 320 ms | 707 ms |
| The same for one user | 1.2 ms | 1.2 ms |

The main job gains a flag at each call and a counter at each write. A join on a primary key, as in the fourth row, is no longer remembered. That was not timed again.

## Wrong guesses
- Numbering the rows of anything that is no table seemed free. It keeps conditions out of a `UNION ALL`, and so off its indexes.
- Testing volatile conditions first seemed always right. If the tested table is found by another call's result, it pairs all of that table with all of the call's inputs. That call now goes first, unfenced.
- The calls seemed to be all in the planner's hands. The binder copied the subject of `BETWEEN` and `IN`, the planner copied an aggregate's `FILTER` for each argument, and the executor
  restarted a correlated `WITH` query for each row of a subquery that read it. Each repeated a write. The mark cannot notice a copy that is made before planning.
- An output beside a set-returning one was computed once more at the end of each set, on purpose, because PostgreSQL does. That is a write for no row, and it went.

## A second reading
A second generator shares nothing with the first. It nests joins of every kind, lateral items, views, `WITH`, groups, windows and set operations under thirteen kinds of statement.
PostgreSQL computes, in plain SQL without any call, which rows reach the result. Each of those must have had its call, none twice, and the answers must equal PostgreSQL's.
In some 65,000 statements, a quarter of them with functions that only read, no answer differed and no such row was skipped. The repeats that were looked into were rows of a lateral subquery under different outer rows, but for one. That is the fifth fault below.
It could not find the first four, because its calls take each row's key and its oracle had the planner's idea of a row. Those came from 310 written statements, and from comparing the calls with both PostgreSQL's and 0.1.0's.

| Statement | What happened | Mend |
|---|---|---|
| `signup LEFT JOIN customer c …, LATERAL (SELECT coalesce(c.id, open_account()))` | All new customers got one account, since every missing row has a null key | Where the side is missing, the key also has the row that it was sought for |
| `FROM (SELECT b.id FROM bill b JOIN line …) q, pay(q.id)`, also through a view or `WITH` | One call for each bill. The manual (7.2.1.5) gives one to each row of `q` | The binder marks where a subquery ends, and a lateral item takes all of it as one table |
| `bill b, LATERAL (SELECT FROM account a WHERE a.id = b.payee AND debit(a.id))` | One call for each account, and not for each bill | A step is also done for the rows that its subquery reads |
| `FROM (SELECT 5 fee, look_up(id) FROM bill) q WHERE pay(fee)` | One call in all | A constant output belongs to each row |
| `bill b FULL JOIN line ON … AND look_up(…) WHERE pay(b.id)` | One call for each line, since the whole join was numbered | Its rows are known by their tables' keys |
| `UPDATE … SET id = f(id)`, where a stable `f` calls a function that writes | Two writes, since the value is first computed to choose the lock | That first computation is unfenced |
| `bill b, LATERAL (SELECT pay(b.id) WHERE b.ok)` | Refused, since the inner query has no column to be known by | It is taken as a condition |

A simpler mend for the first was to call once for each row of the outer join. But `line LEFT JOIN bill b … WHERE b.ok AND pay(b.id)` would then pay once for each line, where PostgreSQL makes the join an inner one and pays once.
A condition still reads through a subquery to its tables for the same reason.

54 statements were also made to wait for a row that was then paid, changed, deleted or only locked. No condition, `SET` or select list kept a write for a row that was then left out,
except through a subquery that reads no outer column, or a `MERGE` that does nothing and so takes no lock.
Of 83 statements with a volatile function that only reads, three were far slower than in 0.1.0. One still is: a function's rows joined to a `GROUP BY` of 100,000 rows take 44 ms instead of 2, since the groups are first asked whether they have a row.
One generated statement took 8.8 s instead of 0.05: `UPDATE t … FROM a, LATERAL (SELECT f(…) … ORDER BY …) q WHERE t.id = q.id`, on 300 rows. The ordinary planner pairs all of `t` with all of `a`
before the lateral item, as 0.1.0 does without the call. Neither was mended.

## A third reading
Some 270 written statements were aimed at those mends, and their calls compared with PostgreSQL's. They covered chains of outer joins, nested lateral items, grouping sets, set operations,
recursive and repeated `WITH` queries, scrolling cursors, `UPDATE … FROM`, `MERGE` and upserts. None crashed or gave other rows. Five faults came out, and the first three had been made by the mends.

| Statement | What happened | Mend |
|---|---|---|
| `FROM (SELECT b.id, 'EUR' cur FROM bill b JOIN line …) q WHERE pay(id, cur)`, or a whole row on a nullable side | One call for each line, since the constant belonged to each joined row | A constant stands for its subquery's rows only if the call reads nothing else of that subquery |
| `bill b LEFT JOIN override o … LEFT JOIN account a ON a.id = coalesce(o.account, 7) WHERE debit(a.id)` | One call for each bill without an override, though the account was there | A key counts only where every side on the way to it is missing. After 64 such ways the call is not fenced |
| `WITH p AS (SELECT id, pay(id) r …) UPDATE bill SET unique_receipt = (SELECT r FROM p WHERE …)` | Refused, since the forecast of the key was the first to read `p` | A forecast unfences only functions that are not volatile |
| A full join of two groups whose keys are null, or of two single rows in a `UNION ALL` | Two rows shared a call | Whether a side is present is part of the key |
| `(SELECT 5 fee, look_up(id) FROM bill) q LEFT JOIN rate r ON r.fee = q.fee, pay(r.id)` | All rows without a partner shared a call | The rows that a side is sought for are followed through the subquery's outputs |

One choice was left as it is. A row that lacks a partner is a row of the tables that the `ON` reads, so `bill JOIN account a … LEFT JOIN card ON card.account = a.id` has one null card for each account, and not for each bill.

## A fourth reading
Some 180 written statements were aimed at the third reading's mends. Their calls and rows were compared with PostgreSQL's, and their rows again with a function that only reads.
They put calls in the `SET` of a unique column through every kind of subquery and `WITH`, nested constants in subqueries and lateral items, and chained and nested outer joins.
None crashed or gave other rows, and the forecast of a key repeated no write. Two faults came out, both in the rule for constants that the third reading had added.

| Statement | What happened | Cause |
|---|---|---|
| `bill b, LATERAL (SELECT 5 fee, look_up(l.id) FROM line l WHERE l.bill = b.id) q WHERE pay(b.id + fee)`, also in a correlated subquery or an outer join's `ON` | One call for each bill. PostgreSQL makes one for each line, and so does Ledgerline without `look_up` | Reading the outer row counted as reading something else of the subquery |
| `(SELECT 5 fee, look_up(id) FROM bill) a, LATERAL (SELECT 6 tax, look_up(fee) FROM line) q WHERE pay(tax)` | All bills shared each line's call | Constants are followed in one pass, and `fee` was passed before `tax` led to it |

Both are now refused, by one check after the search: if a constant is read, the keys must cover its subquery's own rows. Giving them their calls looks easy, but each such mend so far has made a new fault.

Two statements in the manual were too strong, and were corrected. A condition does not read through a `UNION ALL`: `(SELECT b.id FROM bill b JOIN line … UNION ALL …) q WHERE pay(id)` calls for each row of `q`.
PostgreSQL calls for each bill, but its manual allows both. And the limit on outer joins is reached by 13 that each read the two before.

## One proof in place of the cases
The faults of all four readings gather in one place: deciding which joined rows are the same row. PostgreSQL has no such notion, so there is no oracle, and a constant had three special cases.
Each mend chose one answer to a question that has two: is a missing partner, or a subquery's constant, one row or many?

The planner no longer chooses. A call is surely for the rows that it reads, and perhaps for those that a nullable side was sought for or that hold a constant.
It may write only if the first fix the second, through primary keys and groups' keys, so that both answers give the same calls. The same proof shows when nothing need be remembered.
Conditional keys, the columns of presence, the limit of 64 searches and the cases for constants went. Other unique indexes prove nothing, since an old snapshot can show two rows with one such key.

| Measure | Before | After |
|---|---|---|
| Refused of 10,000 generated statements (`LEDGERLINE_CALL_SEEDS=100`), none with a wrong call | 1,372 | 1,372 |
| Written statements that had their calls and are now refused | | 18 |

The generator's calls never read a nullable side or a constant, so its share understates the cost. The likeliest loss is `LEFT JOIN customer c …, LATERAL (SELECT coalesce(c.id, open_account()))`.

The code was expected to shrink, and grew by some 55 lines, for the proof. Remembering only by plain tables would be shorter, but a volatile output that only reads must keep one value
for its row however that is joined, so every source needs a key even where a write is refused. The two slow statements of the second reading come from the order of the join, and were not mended.

## A reading of the proof
Two more generators aimed at what the proof refuses: nullable sides, constants, and 24 kinds of subquery, under PostgreSQL and both designs.

| Statements | Cases | Proof |
|---|---|---|
| Refused, of 2,695 with joins of every kind | 2 | 766 |
| Refused, of 4,530 with inner and left joins | 21 | 1,079 |
| Of the latter, with another count of calls than a model of the manual's | 75 | 43 |

Where both designs wrote in the first set, they made the same calls. A function that only drew from a sequence never had fewer values than under both PostgreSQL and the cases.
The cases still guessed: `(SELECT … FROM k, generate_series(1, 2)) q LEFT JOIN b ON b.id = q.v, pay(b.v)` made two calls where PostgreSQL makes three. So the proof stays, at that cost in refusals.

Those of the 43 that were looked into had one shape, in both designs: `a, LATERAL (SELECT id, look_up(a.id) FROM b) q, pay(q.id)` called once for each row of `b`, since a subquery
of one table was taken for that table. It is mended. A condition still reads through such a subquery.

## The other differences
Eleven more known issues were listed as wrong answers. In each, PostgreSQL's manual allows Ledgerline's answer, or the difference is only an error that can be retried.
So the promise is now "an answer that PostgreSQL's manual allows, or `0A000`", they are [listed as differences](../docs/reference/sql-edge-cases.md), and their tests assert what Ledgerline does.

That made two files needless. `bind/folded_keys.rs` predicted how PostgreSQL 15 folds casts in grouping sets, and `bind/volatile_keys.rs` compared volatile keys as they were spelled,
both mostly in order to refuse. The binder's `guard_calls`, which moved guards case by case, went too. All three are in 0.1.0.
