# Failing back by one command, the locale C.UTF-8, and a partition's DDL

By a model that did not write them, beside PostgreSQL 15 and 18. SQL was compiled unoptimised, and the machine's load was between 100 and 300, so no time here is a benchmark.

| Id | Kind | What | Cause | Now |
|---|---|---|---|---|
| W8250 | Wrong answer | A routine that is given a `name` folds letters that PostgreSQL leaves | A body was bound once for all collations | [Mended](../locales.md#routines-w8250) |
| W8251 | Refusal, memory | In `C.UTF-8` an ordinary pattern for addresses is called invalid, and 32 large patterns keep 800 MB in one thread | Each repeat of `\w` has all of Unicode | [Mended up to U+07FF](../locales.md#large-patterns-w8251), and a stated limit beyond |
| W8252 | Loss | `--return --skip-comparison` opens a source that lacks a column which Ledgerline has added with a default | Only the comparison read the columns, and the stream stops only once a row changes | Mended: columns' names are checked with the tables' |

## What held
- **Failing back.** Twelve moves, seven of them with `--skip-comparison`, under six clients that used functions, a procedure that commits, three loose sequences and prepared plans. Two clients connected for each statement,
  and three stayed on one node. The call was killed twelve times and followed by `--abort`, raced by `--abort` and a second call, and had its writer killed or paused. No acknowledged row was missing, no value came twice,
  and Ledgerline took no write that began after the source's first. A new table and a `TRUNCATE` arrived. A disabled subscription kept the source closed.
- **The closing.** 54 statements, most with plans from before the closing, on the writer and on a promoted replica, and nine transactions that outlived the promotion. Only a superuser who reset the setting could write.
- **Locales.** 164 statements beside PostgreSQL differed only by W8250, W8251, refusals, a pair of brackets in `pg_get_indexdef`, and a prepared statement that goes on after its column's collation has changed.
  A subscription stopped at a duplicate under `lower(e)`. A replica, `\l`, and one query in two databases were right. An import into `C.UTF-8` answers as its source.
- **Existing databases.** In the locale C those statements answered as the build 24123688 does, and 118 more did so on its volume after an upgrade, with its views and indexes.
- **A partition's DDL.** Three sessions of DDL ran beside six writers whose transactions always overlap. Nothing starved or deadlocked. With transactions of 1.5 s the slowest statement took 14 s, where it had taken 7 s,
  and a transaction's first insert waited at most 1.1 s, where it had waited 2.0 s.

## What is left
- `--accept-loss` does not close a Ledgerline that answers but has no slot, so both sides then take writes. It says so. Closing would be wrong if `--database` named another database, which nothing can then tell.
- `--skip-comparison` does not compare columns' types, so it would miss a rewrite that was made on one side only. That was read from the code.
- Three tests of `differential::generated` had once lost their connections, and **no cause was found**. All seven passed, and the three longest passed on a build from before the merge.
  Pausing the writer, the metadata node, all storage or the whole cluster for 20 s closed no connection.
- `farepath_moves_in_under_load…` times out when SQL is unoptimised. Its subscriber does not stall: it had 351,000 payments after three minutes and was still gaining rows, while the unpaced payers had made 825,000.
