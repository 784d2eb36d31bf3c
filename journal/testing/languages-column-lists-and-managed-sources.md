# Languages' order, column lists, managed sources and new functions

By a model that did not write them, beside PostgreSQL 15 with glibc 2.36. SQL was mostly compiled unoptimised, and the machine's load was between 60 and 150, so no time here is a benchmark.

| Id | Kind | What | Now |
|---|---|---|---|
| [W9820](../bugs/W9820-a-grant-of-connect-opens-a-moved-source.md) | Loss | A `GRANT CONNECT` on a managed source that has moved lets the owner's clients write there | Mended |
| [W9821](../bugs/W9821-a-run-of-combining-marks-holds-a-thread.md) | Stall | A long run of combining marks holds a thread for minutes, past any timeout | Mended |
| [W9822](../bugs/W9822-pgp-takes-an-empty-password.md) | Leak | `pgp_sym_encrypt` takes an empty password | Mended |
| [W9823](../bugs/W9823-a-record-forgets-a-names-collation.md) | Wrong order | `ROW(n)` sorts by bytes if `n` is a `name` with the default collation | Mended |

## What held
- **Keys.** In `en_US` and `de_DE`, 19 types and collations of text, arrays, domains, composites and `jsonb` were each a primary key, a unique and a descending index, and a range and a list partition's key,
  with a foreign key and 32 statements. They differed only by W9823 and refusals. So did about 200 statements on collations in queries, routines, triggers and DDL, beside three that PostgreSQL refuses.
- **Size.** In `fr_FR`, 30,000 rows went through small `work_mem`, parallel scans, 3,000 pipelined calls, large deletes that cascade, new keys and a replica, with PostgreSQL's answers. `verify` found nothing, also in a copy by `TEMPLATE`. A dump loaded and dumped alike. In `en_GB`, a restore and a clone kept their source's order and refused a duplicate.
- **Comparisons against keys.** They agreed on the neighbours among up to 12,000 texts from each of 21 alphabets, with contractions, Tibetan, Thai, Hangul and random characters.
- **The merged code.** Each remaining `Order::ASC` decodes, skips, encodes a row's id or a GIN term, or asks the planner for the order of bytes.
- **The generated tests.** The grouped calls' passed in `de_DE`. On a release build in `en_GB`, 22 of the 23 others that were run passed. In the last, both servers give the same answer to a line of `enums.slt` that expects the order of bytes.
- **The concurrent schedules do not hang in a language.** Unoptimised and side by side, one share took 313 s in `en_US` and 307 s in `C`.
- **Column lists.** After each of 31 steps of DDL and changes of replica identity, four sets of publications sent no unlisted column. They sent what PostgreSQL's do, except that after a root's second rename PostgreSQL kept its earlier name.
  First copies were right from and to both servers. But a PostgreSQL 15 subscriber to both a root and its partition copies that partition twice, from Ledgerline as from PostgreSQL 15. Ledgerline's subscriber copies it once.
- **A managed source.** After `--finish` it refused writes through a view, to a partition, by `MERGE` and by `TRUNCATE`. A table that was replaced during the import stopped `--finish`. The copy has `row_security` off, so it fails and does not skip rows; that was read from the code.
- **Functions.** 9,000 paths of random tokens gave PostgreSQL's answers, or failed on both. Damaged PGP messages gave `39000` or `0A000`. 500 patterns found the same rows with and without a trigram index.

## What is left
- A path such as `$[0,0,…][0,0,…]… == 2` collects its operands until the clients' memory is used up, and fails with `53200`. The node's peak was 7.1 GB under a limit of 4 GB.
- `TABLESAMPLE` does not check its percentage on an empty table.
- A key of 1,920 bytes of text, which PostgreSQL takes, gets `54000` in a language's order. The manual states the limit.
- Standby regions were not tried in a language, nor was `--return` with a way back tried by hand.
