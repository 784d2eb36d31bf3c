# Real programs, and moving in from Aurora

**13 of 27 real programs now load, and the target was 19.** Seven did at 24123688. We met no wrong answer and no loss.

**Decision.** We built the functions, the type and the index that each of six programs lacked. The next six need `ctid`, `xmin`, `btree_gin`, event triggers and ranges. None of those is in the product.

## The problem
Drivers and migration tools worked, but a survey at 24123688 found that 20 of 27 programs met a refusal. Commits 8fa1ec18 and ae1070de then added `jsonpath`, PGP messages, `pg_trgm`'s index, `TABLESAMPLE` and some small functions.
Each was [compared with PostgreSQL](testing/languages-column-lists-and-managed-sources.md), but no program had been tried again.

## How they were tried
A model that had not written those features ran a release build of 1132dd57 beside PostgreSQL 15, both in the locale C. Each statement went to both servers, past any errors, and the rows and SQLSTATEs were compared.
After the migrations of the programs that load, so were the columns and the names of indexes, constraints and triggers.

**"Loads" means that the migrations run, and that the queries which we tried give PostgreSQL's answers.** Only dbt ran as a program. No suite in Go or Rust was compiled, so Formance's 216 tests and pgledger's 38 were not run again.
Where a program builds its queries in code, we wrote them out from that code. The sources were newer than the first survey's.

| Newly loads | Version | How far it was tried |
|---|---|---|
| Formance Ledger | 2.4.19 | All 56 migrations of a bucket, with their own tests before and after. Then 200 backdated transactions through its triggers, after which the volumes and the log's hashes were equal. Then 750 queries of five shapes with its filters by address, of which 600 use its builder of `jsonpath` and 662 found rows |
| Formance Payments | 48605524 | The 216 statements of a new installation, without its Go code that moves version 2's rows. Then a dozen statements that encrypt and decrypt as its own do. Each server decrypted 120 messages of the other's, of up to 70,000 characters |
| OpenMeter | 19ce7e5a6 | 363 migrations, of 1,816 statements. Then 400 searches for a substring among updates and deletes, of which 285 were planned with the trigram index. No other query was tried |
| pg_partman, as plain SQL | 5.5.1 | Its 36 main test files pass 4,680 of the 4,686 assertions that PostgreSQL passes, [with stand-ins](#pg_partman). Its procedures moved rows in, dropped old partitions and undid the partitioning with equal results |
| Grafana's query builder | 12f912ab | Its queries for schemas, tables and columns, with quoted names and two search paths, and one time series |
| Metabase | 001915e9 | Its list of tables, and `TABLESAMPLE SYSTEM` at five rates on a table, a partitioned table and a materialized view. Samples had the expected sizes, and row estimates were within 9%. **This is the least tried of the 13** |

| Still loads | How far it was tried |
|---|---|
| pgledger | Its schema, and 9,000 transfers with equal balances. On Ledgerline alone, four clients sent each of 600 idempotent transfers twice, and 600 were made. Of its five examples, one needs `ltree`, one needs PostgreSQL 18's `uuidv4()` and so ran only here, and two give rows in another order where the query leaves it open |
| dbt-postgres 1.9.1 | Two builds of a project of ours, with a seed, a view, a table, a materialized view, two kinds of incremental model, a snapshot and tests, gave equal rows. `docs generate` ran |
| pgmq, as plain SQL | Six test files. Four give the same results, but for the cases that need an installed extension and so fail on both. One reads `xmin`. One wants a read within 100 ms, which took about 250 ms, and 120 on PostgreSQL |
| Blnk, Cala, Midaz | Every migration. Of the queries in their sources, PostgreSQL could prepare 112, 217 and 41, the last over three databases. So could Ledgerline, and their parameters and columns had the same types. None was executed |
| Message DB | Its installation, 60 writes, and its readers, consumer groups and reports |

`verify` found nothing in the databases of both Formance programs, OpenMeter and pgledger, nor in one that pg_partman maintained.

### pg_partman
`CREATE EXTENSION pg_partman` is refused, so its files are loaded with the schema's name filled in, and something outside must call `run_maintenance_proc`.
Its tests needed two stand-ins on both servers: our own `results_eq` and `lives_ok`, and `SELECT` in place of a set in `VALUES`. Eight statements of two files failed on both, since our runner lacks `psql`'s variables.
Three of the six failed assertions read a TOAST table's options, and three read the text of PostgreSQL's plan.

We also moved rows out of the default partition for 12 s while four clients inserted. All 3,577 acknowledged rows were there once. Five of 30 moves failed because a new row had reached the default partition, as four of 49 did on PostgreSQL.

### The cost of a pgledger transfer
This is the processor time of the whole writer, or of PostgreSQL's one backend, for one client beside 500 other tables. Storage is not counted. The machine's load average was 15 to 50, so **these are hints**.

| Transfers so far | Ledgerline, ms | PostgreSQL 15, ms |
|---|---|---|
| The first survey, at 24123688, on a busier machine | 17 | 0.5 |
| The first 1,000 | 2.1 | 1.0 |
| 1,000 to 3,000 | 3.7 to 4.4 | 1.2 to 1.3 |
| 3,000 to 9,000 | 1.7 to 2.1 | 1.7 to 2.3 |

The look-up in `pg_proc` is no longer the cost: it takes 14 µs, three times for each transfer. We did not find out why PostgreSQL's figure grows.

The hump is a plan. pgledger joins `unnest` of one id to its transfers, and `unnest` is guessed to give 100 rows. At 1,000 rows a plain hash join then looks cheaper, and reads the whole table.
That plan is kept until [the next sample](statistics.md), which came at 2,400 rows in a reduced case. There a call took 0.04 ms before and after, and up to 0.63 between. Starting with look-ups, as the plan for a larger table does, should end it. That is not done.

## What blocks the other 14
A refusal can hide later ones, so these lists are lower bounds. Items in brackets are from the program's source or the first survey, and were not met in this run.

| Program | Statements that only Ledgerline failed | What it lacks |
|---|---|---|
| Hyperswitch | 2 of 1,103 | `ctid`, in one backfill; a default that casts to an enum by a call |
| Temporal | 15 of 122 | `btree_gin`; (`ctid`, in its deletes) |
| BTCPay Server | 0 of the 194 in its first script. Its later migrations are C#, and were not run | (`xmin`, as a row's version) |
| Kill Bill | 2 of 322 | An event trigger; (`current_query`) |
| pgroll | 3 of 22 | Event triggers |
| temporal_tables | Not run | (`tstzrange`, `xmin`) |
| audit-trigger | 26 of 36 | `hstore`; (`current_query`) |
| Lago | 22 of 3,869 | `btree_gin`, `btree_gist`, `unaccent`, an exclusion constraint; `CREATE EXTENSION pg_partman`, which our PostgreSQL lacked too; (`tsrange`, `ctid`) |
| Marble | 5 of 709 | `fuzzystrmatch`, `btree_gist`, `cidr`, `CREATE STATISTICS`; PostGIS, which our PostgreSQL lacked too; (`word_similarity`) |
| pgTAP | 31 of 1,103 | `refcursor` arguments, `PG_DATATYPE_NAME`, `pg_group`, `cstring`; (`timeofday`, four `has_…_privilege` functions). Its assertions on tables and values served pg_partman's tests |
| Liberapay | 125 of 235 | `CREATE OPERATOR`, `CREATE CAST`, `COMMENT ON EXTENSION` |
| Hatchet | 31 of 656, in its schema files | Transition tables, `CREATE TYPE … AS RANGE`, `btree_gist`, `FOREACH … SLICE`; (multiranges, exclusion, `ctid`, `xmin`, a set in `VALUES`, `pg_column_size`, and two smaller items) |
| LedgerSMB | 76 of 1,196, in its first script | Inheritance, rules, GiST, a foreign key from `char` to `varchar`; (exclusion, and four smaller items) |
| XA through JDBC | Only its statement was run | `PREPARE TRANSACTION` |

## The order in which to build the rest
The totals are estimates, since a program may lack more once it runs.

| Build | Frees | Total |
|---|---|---|
| `ctid`, as far as a statement picks rows and then changes them; the enum's cast | Hyperswitch | 14 |
| `btree_gin` | Temporal | 15 |
| Event triggers, and `current_query` | pgroll, Kill Bill | 17 |
| `xmin`, as a row's version | BTCPay Server | 18 |
| Ranges | temporal_tables | **19** |
| Exclusion constraints, `btree_gist`, `unaccent`, and pg_partman as an extension | Lago | 20 |
| `hstore`; pgTAP's items; operators and casts | audit-trigger; pgTAP; Liberapay | 23 |
| Transition tables and Hatchet's rest; two-phase commit; LedgerSMB's items; PostGIS and Marble's rest | One each | 27 |

`ctid` is first because four programs need it. Tables are clustered on their keys, so it would have to stand for a row's key. `xmin` must change with every update, or optimistic locking loses updates silently, so it needs the most care.
Ranges and exclusion constraints were built once, in ba771e91..36752a89. They were [left out](left-out-of-0.2.0.md) because their review ended late, and inserting 201 rows after deleting 32,000 took 14.7 s.

## The other steps of moving in
These figures are from the linked entries, and were not taken again.

| Target | Where it stands | What is in the way |
|---|---|---|
| Ordinary queries take less than PostgreSQL's time at the median, and at most twice | **Missed.** [On a quiet machine](grouped-calls-on-32-cores.md#plans) the median of 33 cases was 1.81 times, and the worst 3.15. Twelve were over twice. [On a busy one](reading-less.md#measured) the median fell from 548 to 2.4 | A read waits for a round trip to storage, so `SELECT 1` takes 0.30 ms against 0.10. [A queue's job](statistics-under-locks-and-policies.md#measured) is three commits on six copies. A look-up in the catalog builds every column |
| A `DELETE` of a million rows, reported at ten times PostgreSQL's time | [About 0.95 s](large-deletes.md), from 1.25, against 1.3 to 1.7 s for PostgreSQL at four of six copies. The tenfold gap was not reproduced | A table with secondary indexes was not timed |
| A large `GROUP BY`, reported at 1.9 times | **Not done.** It took [3.4 times](reading-less.md#where-the-time-goes-now) with 18,000 groups | The leader merges nearly as many partial rows as the table has |
| Every other feature is timed beside PostgreSQL | **In part.** [31 further queries](reading-less.md#measured) were timed, and the four worst were fixed | |
| `import` works without a superuser, from PostgreSQL 18's dumps, and without a timeline's history file | [Built](managed-sources.md), and it names the logins that have no password | No managed service was tried. The tests' roles are modelled on those of RDS |
| It keeps up with 60,000 payments a second | **Not shown.** [One run](managed-sources.md#keeping-up-with-60000-payments-a-second-is-not-shown) on a crowded machine made 13,300 | The source's one sender took 69.5 µs for each payment and our busiest thread 20.3, where 16.7 is allowed |
| Real locales | Built: [letters](locales.md) and [order](text-order.md). An index records the order that it was built in, and `import` refuses a change that is not accepted by name | The order is ICU4X's, which differs from glibc's on rare texts. There are no collations by name, nor languages with rules of their own. Nothing was timed |
| `publish_via_partition_root` and column lists | Built, and [compared with PostgreSQL](testing/languages-column-lists-and-managed-sources.md#what-held) | |
| Backups to a bucket with Object Lock | [Every put has the checksum](archive-identity.md#stores-that-overwrite) that such a bucket demands | No real S3 was tried |

Few rival designs were built and timed. The others were rejected by reading the code.

| Question | Kept | Rejected |
|---|---|---|
| [A join by a range](reading-less.md#options) | A search in memory, at 18 ms | Look-ups, which were built first and took 481 ms |
| [Lists of pairs; sliding frames; the catalog](reading-less.md#options) | One scan with sorted keys; two stacks of aggregates; the maps of name resolution | A join with `VALUES`; subtracting the rows that leave; cached rows with an index |
| [Statistics under locks and policies](statistics-under-locks-and-policies.md#options) | Beneath the lock alone, and from the visible rows | For the whole statement; PostgreSQL's rule of leakproof operators |
| [Closing a managed source](managed-sources.md#closing-the-source) | Revoking `CONNECT` | A limit of one connection; triggers alone |
| [A faster import](managed-sources.md#keeping-up-with-60000-payments-a-second-is-not-shown) | One slot | Several slots, which would show half a transfer until the move |
| [Where a language's order lives](text-order.md#where-the-order-lives) | A flag on each key | A kind of value; a call of `sort_key` around each operand |

## Wrong guesses
- The first survey expected ranges, GiST and some small items to free Marble. Its migrations also create PostGIS, and its queries call `word_similarity`.
- With its look-up in the catalog stubbed, pgledger's transfer had cost 1 ms. With the look-up mended it cost about 1.7 in this run.
