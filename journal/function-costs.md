# What common functions cost

**Decision.** Each slow function lost its one large cost, and the evaluator stays a walk of the expression's tree. Stored `jsonb` stays text, and is searched without being parsed.

**Problem.** Over a million rows, `to_char` took 32 times PostgreSQL's time, `jsonb`'s `->>` and `@>` 12 to 14 times, and `LIKE`, `sum(numeric)` and a PL/pgSQL loop 5 to 6 times.

| What | Its cost was | Now |
|---|---|---|
| `to_char` | Dividing the template for each row, against a list of patterns that was itself split each time; `format!` for each number | Each thread keeps its last eight templates |
| `jsonb` | Building the whole tree for each row | A text of up to 8 kB is parsed only on demand (`json/document.rs`). `->`, `->>`, `@>` and output use the text |
| `LIKE` | Trying each position after a `%` | `memchr` finds the next candidate |
| `numeric` | Copying the operands, and preparing for a cancel, for each addition | Small numbers are added and multiplied in place |
| A loop | A boxed future for each pass | Steps that only compute make none |
| `pg_dump -s` | `LOCK` confirmed the catalog twice for each table, and `pg_get_constraintdef` listed every constraint for each call | Two looks for the whole list, and a map by oid |

A binary format for `jsonb` would find a field without reading those before it. It was not built, because it would change the stored form of rows.

## Measured
As in [the entry on statistics](statistics.md#measured), and as uncertain, with `workloads/reports/functions.sql`.

None of the first six meets the target of 1.5 times PostgreSQL's time on one core. "Before" is elapsed time on one core, and the other columns are CPU time under a heavier load,
so the changes to `LIKE` and to sums are lost in the noise.

| Query | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|
| `to_char` | Over 3,000 | 619 | 354 |
| `json_field` | 2,085 | 732 | 282 |
| `json_contains` | 2,357 | 1,037 | 376 |
| `like` | 432 | 521 | 286 |
| `sum_numeric` | 227 | 362 | 173 |
| `loop` | 1,201 | 316 | 108 |
| `pg_dump -s` of 1,000 tables, elapsed; two runs after | 1,477 | 2,456; 824 | 378; 474 |

**What failed.** Keeping a short `character(n)` inline, as `text` is, made `Value` larger than three words, so each such value still allocates.
