# Savepoints with new names push rare statements out of `pg_stat_statements` within seconds

Found by a model that built an application as a new user.

## How it showed
- **Kind:** promise.
- **Promise:** the same passage: "For a rare statement of any size, `pg_stat_statements` has it as `last_call`". For a mistake of under 1,000 rows that is the only way that the manual gives.
- **Needs:** about 2,500 savepoints with new names. Django names each anew, and `get_or_create` makes one. With four Django threads at about 90 transactions a second, the mistake was gone within 20 s.
  The manual says elsewhere that 5,000 statements are kept, but not that the rare ones go first.
- **Shown:** 3 of 3, in 5 to 6 s, and once with Django itself.
- **Control:** if all savepoints have one name, the mistake stays.
- **Cause:** `hide_constants` in `crates/sql/src/monitor/text.rs` keeps savepoints' names, and `evict` in `totals.rs` drops the oldest of the least called first.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12104-savepoints-push-a-mistake-out-of-the-statistics.py) is expected to fail.
