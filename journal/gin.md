# GIN indexes as plain entries, and text search

**Decision.** A GIN index is an ordinary tree in which a row has one entry for each of its terms: the term, and then the row's key. A scan intersects
and unites terms in the order of rows' keys, and tests every row again. `tsvector` and `tsquery` are held as their text.

## The problem
The migrations of Blnk, Midaz, Formance and River each stopped at `USING gin`.

## Options
Only the chosen ones were built, so the others have no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Storage | An entry for each term and row | Posting lists are smaller. But every payment with `"status": "paid"` would write one key, which needs a lock or a merge at commit |
| A term of `jsonb` | A hash of the path, and the scalar. `jsonb_ops` adds the top-level keys | PostgreSQL's `jsonb_ops` has keys and values apart, so `{"city": 7}` also finds `{"order": 7, "city": 1}` |
| Combining terms | Each skips ahead to the others | A bitmap reads all of a common term, and rows here have no numbers |
| An operand with no terms, as `'{}'` | The table is scanned | An entry for every row would be paid for by each insert |
| Testing rows again | Always | Skipping it would spare an expression index its `to_tsvector`, but terms may be hashed and have no positions |
| A value of text search | Its text | A variant of `Value` would spare some parsing, and needs formats of its own for rows and keys |
| A query in memory | A list in postfix order | A tree recurses, and a client chooses its depth |

## Figures
50,000 rows of `{"order": n, "status": "paid", "city": n % 100}`. The build was unoptimised and the machine loaded, so there are no times.
Writes, and indexes larger than the cache, have not been measured.

| Condition | Rows | Pages read |
|---|---|---|
| An order and the status, with no index | 1 | 740 |
| An order | 1 | 5 |
| An order and the status, which every row has | 1 | 11 |
| A city | 500 | 1,012 |
| A city, `ORDER BY id LIMIT 10` | 10 | 23 |

The table took 3.0 MB, `jsonb_ops` 7.8 MB and `jsonb_path_ops` 3.8 MB.

These times are of one run each, in the `quick` profile on a loaded machine. PostgreSQL 15's are in brackets.

| Rows | Build, s | An order and the status, ms | A city, ms |
|---|---|---|---|
| 100,000 | 0.86 (0.48) | 8.9 (1.0) | 6.6 (1.6) |
| 1,000,000 | 6.5 (4.5) | 8.4 (0.5) | 37 (76) |

With `!` in the query, `ts_rank_cd` is quadratic: 0.19 s for 4,000 hits, and 2.4 s (0.014) for 16,000. A headline of 20,000 hits took 6.4 s (0.46).

Of 55,800 generated statements of text search, in all 18 languages, 2 differed from PostgreSQL 15 under `C.UTF-8`. Both were headlines that it ends with
the blank after the last word. `ts_rank` can also differ if a query of seven operands or more has both `a` and `a:*`, where PostgreSQL's choice seems to follow its unstable sort.

## Wrong guesses
- The parser took `//a` for a path, which changed 88 of 3,000 random texts.
- It searched afresh from each `<!--` and `/`, so 200 kB of open comments took 15 s. It now remembers where a search failed, and takes 45 ms.
- A headline tried every length of cover, and took 6.2 s for 5,000 hits. Doubling and halving takes 0.2 s. A query with `!` still tries every length.
- Without statistics, `id > 0` beat the GIN index. The planner took it for the narrower range, since a GIN scan keeps all its filters.
