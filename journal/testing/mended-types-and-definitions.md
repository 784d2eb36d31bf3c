# Retest of the fixes to types, definitions and certificates

Each find showed in a first probe and again in its script, which ran once each way: BROKEN, `ok` with `--control`, and on 0.2.0. None needs a fault or a race.
W1305 and W1306 need `LEDGERLINE_0_2_0`, the path of that release. The promise is P126 unless another is named. Causes are from reading the code.

| Id | Kind | Fix | In 0.2.0 | What goes wrong | Control | Cause |
|---|---|---|---|---|---|---|
| W1300 | loss | S17, S18 | Yes | After `ALTER COLUMN … TYPE`, a generated column's literal and a `ROW` default are read as the new type: 30 days become 30 seconds, `(1.23,7)` becomes `(1.234,007)`. A restore changes the old generated values too. Going by way of `text` also passes S18's new `42804`, and swaps fee and amount | The literal is cast | `ddl/definition/stored_sql.rs`, `generation` and `default`: only a default's bare constant is stored with its type |
| W1301 | loss | S18 | Yes | A `ROW` under `coalesce` or `CASE`, or from a subquery, escapes the guard (docs/types.md), and the fee is stored as the amount. PostgreSQL refuses these definitions | A bare `ROW` | `bind/coerce.rs`: `try_coerce` calls `note_filled` only for `Kind::Row`, and `try_cast` of a record notes nothing |
| W1306 | wrong | Z6 | **No** | An index that 0.2.0 built on an immutable wrapper of `to_jsonb(xid8)` misses rows and admits duplicates after the upgrade. `verify` does report it, but CHANGELOG has no step for it | Built by the new release | The function's value changed, and nothing rebuilds the index |
| W1305 | promise | M111, M105, M117 | **No** | `verify` (docs/verify.md) passes 0.2.0's `BEFORE … WHEN (OLD.* IS DISTINCT FROM NEW.*)` on a table with a generated column, and a restore then loses that trigger. Also unnamed by `verify`, and refused at restore: M105's foreign key, which still takes orphans after the upgrade, and M117's two constraints of one name | The condition names a column | `ddl/definition/meaning.rs`, `bad_definitions`, makes none of the new tests |
| W1302 | promise | S31 | **No** | A view with `total(DISTINCT x ORDER BY x)`, an overloaded aggregate over a domain, is lost at restore. Related, and in 0.2.0 too: with `varchar` to `text`, PostgreSQL refuses the dump | No `ORDER BY` | `ddl/definition/pin.rs`: `Pinner` casts the arguments, and not the aggregate's sort keys |
| W1304 | promise | O111, W1203 | **No** with `hosts`; yes without | `certs` in a folder with the authority but no `node.*` succeeds with none of the hosts (docs/security.md), even beside 0.2.0's `hosts` | `node.*` is kept | `certificates/issue.rs`, `earlier_hosts`: a missing certificate means no hosts, though the authority is old |
| W1303 | wrong | M105 | Yes | `ADD PRIMARY KEY` or `UNIQUE … USING INDEX` takes an index on `(a, a)`. A foreign key to the primary key takes orphans, and a restore loses the key | `(a, b)` | `ddl/table/constraint.rs`: `USING INDEX` (line 156) skips the test at line 164, and `referenced_key` returns a primary key before its own test |
| W1307 | wrong | Z6 | **No** for `xid8`'s order; yes for `oid` | `jsonb_agg(DISTINCT x ORDER BY x)` puts 10 before 5 | No `DISTINCT` | `bind/call.rs`, `cast_oids_to_text`, casts before the sort |
| W1309 | wrong | C111 | Yes | `ALTER DATABASE` or `ROLE … SET transaction_isolation = serializable` succeeds, and is ignored (P127). PostgreSQL gave `25001` for the database. `-c transaction_deferrable=on` is ignored too, which PostgreSQL refuses | The `default_` setting | `session/login.rs` tests only the client's settings |
| W1308 | promise | M111 | **No** | `WHEN ((NEW).a > 1)` on a plain column gets `42P17` | `NEW.a` | `ddl/table/trigger.rs`, `condition`, takes it for the whole row |
| W1310 | promise | M117 | Yes | A constraint trigger and a constraint share a name, and PostgreSQL refuses the dump | Another name | `constraint_names` leaves out triggers |
| W1311 | wrong | Z14 | Yes | `has_sequence_privilege` is true for a table, `has_table_privilege` null for an index and false for `execute` | A table's `SELECT` | `pg_catalog/rights.rs`, `holds` and `has_any` |
| W1312 | promise | S33 | Yes | `RETURNS TABLE (a, b) AS 'SELECT t FROM t'` gets `42P13` at each call | `t.*` | Not traced; the message is in `routine/compiled.rs` and `queries.rs` |

## What held
Several hundred statements ran on PostgreSQL 15, 0.2.0 and this build. Nothing new was lost or wrong for Z1, Z13, S32, S33's nulls, S37, Z7, S39, I16, M103, M106 and S35.
S31 held in views, policies, triggers, checks, indexes, defaults and bodies. Z2 held through 7 views, for another role, when prepared, and in 4 of 4 waits.
J4: sorts, windows, recursion, a held cursor and queued triggers with savepoints agreed at `work_mem = 64kB`. No file was damaged, and it was not confirmed that each spilled.

## Leads
- `RETURNS timestamptz RETURN '2030-01-01'` is read in each caller's zone. So is a parameter's `ROW` default after `ALTER ATTRIBUTE … TYPE timestamptz`. PostgreSQL fails on both; 0.2.0 has both.
- A parameter's `ROW` default that 0.2.0 stored is still read in each session's zone, and its bound body with `SET a = …, a[2] = …` now fails. `verify` does not check routines.
- `make_timestamptz` refuses zones with spaces, `'+1:'` and `'+5.5'`, which PostgreSQL takes. So does 0.2.0.
- Not tried: a rolling upgrade with both releases running.
