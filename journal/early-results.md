# A reply waits only for what it shows

**Decision.** Inside a transaction, rows wait for what their own statement read. They wait for what an
earlier write read only if that can have reached them. A session may also ask, with
`ledgerline.early_results`, for the rows that it has locked for writing to be returned at once. The end of the
transaction, and any error, still waits for everything. R2 was amended to say both.

## The problem

A commit frees its locks before it is durable, and R2 holds back the replies that show it. A transaction kept
one mark for all that it had seen, and every reply with rows waited for that mark. So after `UPDATE hot`, a
`SELECT` of any row waited for the last holder's fsync, with the hot row's lock in hand. On four cores
`BEGIN; UPDATE hot; COMMIT` had made 3,800 a second, and 900 with a read of an unrelated row in it.

## Why the default is still safe

A write whose reply is a bare tag has shown nothing. What it read can reach a later reply only through
something that it left behind. We listed those things, and each has a case in `held_replies.rs`.

| Left behind | What happens |
|---|---|
| Buffered writes, deletions, index entries and increments | Reading any of them brings back all the deferred reads |
| A setting, an advisory lock, DDL, or anything else done by a volatile built-in or a utility statement, in a trigger too | The statement's reads are never deferred |
| The seed of `random()` | A session that has set one defers nothing |
| A sequence's current value; a deferred trigger's row | `currval` and `SET CONSTRAINTS` bring the deferred reads back |
| Rows spilled to a table that the transaction made | Such a transaction defers nothing |
| An error, a notice, a utility statement's tag | These wait for all reads, as before |

The rule for functions is an allow-list with one entry, `nextval`, so a new volatile function is safe
without anyone's thinking of it. Making the list found an old fault: a write that called
`set_config('application_name', …)` had the new value reported to the client at once.

A client can still infer things from the tags of its writes, and from which rows they did not change. That
was always so, and is R2's first exception.

## Why early results are a choice

`SELECT … FOR UPDATE` of a hot row does show an undurable commit, so no bookkeeping can spare it the wait.
Returning it is safe for the database. The transaction is bound to its writer's term and is ordered after
what it saw, so it is lost whenever that is. But the client may send an email about a balance that a failover
then takes back, and no server can know. So it is off by default, and [sql.md](../docs/develop/transactions.md#early-results)
says what the client must not do.

It covers only rows that the transaction has locked for writing, since those are the ones whose wait holds
others up. A locking read sees the row in its snapshot before it locks it. So each read is noted with its
row's hash, and is matched against the locks only when the reply is due.

The model check has no transactions or replies in it, so it has nothing to say about this change, and was
not run again. The simulator checks it instead.

## Measured

`workloads/assorted/orm-hot.pgbench`, 32 clients, one run of 4 s each, `quick` builds. The machine had a load of
about 55 on 32 cores, so only the large difference means anything.

| | Transactions a second | Writer's CPU for each, µs |
|---|---|---|
| Before | 1,050 | 714 |
| By default | 1,177 | 740 |
| With early results | 3,033 | 497 |

**We had expected the default to help this workload, and it cannot.** Its first statement shows the hot row,
and after that wait nothing else is left to wait for. Under R2 each holder costs one commit's latency and
its own round trips, just as in PostgreSQL, so only a faster commit can improve the ratio. The default helps
transactions that update first and read other rows later.

The simulator caught both planted bugs within 560 seeds: an end that does not wait for early results,
and an own write that is shown without the commit that it was computed from. The audit caught each in its
second run.

## Not built

- **A mark for each own write**, in place of one for all of them. It would cost memory in every write, and help
  only a transaction that reads back a cold row after updating a hot one.
- **Dependence by column.** TPC-C's payment updates the warehouse's total and then reads its name, which no
  commit has changed. That read still waited. It was [built later](dependence-by-column.md).
