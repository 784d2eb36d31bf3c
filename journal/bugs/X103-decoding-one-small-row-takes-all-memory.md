# X103: one small stored row makes each reader of a `test_decoding` slot take all memory, on every successive writer

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`, on the budget and on timeouts; `docs/promises.md`: "One client's statement neither stops the others nor deposes the writer". **Needs:** a hostile user who may create a table.
**Shows:** a role stores one row of 300 columns, each a record nested 23 deep around one quote, which is 25 MB as text. `pg_logical_slot_get_changes` has grown the writer by 1.5 GB after 3 to 5 s, and does the same to its successor (2 of 2). Once it was still running 8 s after its timeout.
**Control:** `SELECT` of that row fails with `53200`. So does `pgoutput`, though only after 810 to 834 MB.

## Cause
`row` and `literal` in `crates/sql/src/replication/test_decoding.rs` call `wire::to_text` outside `interruptible`, and bound no line. `exec/modify/violation.rs` also writes each whole value for "Failing row contains": with 60 such columns it ran 3 s past its timeout.

## Fix
The decoder calls either plugin under `pure`, with a checkpoint and a bound of 1 GB after each value, and a large batch counts against the budget until it is sent.
Errors quote values through `wire::excerpt`, which a cancel ends. `RAISE`, and casts in PL/pgSQL's assignments, had the same gap.

The script's readers now get `53200` in 0.7 s. The first grew the writer by 723 MB, probably since a buffer that doubles is charged only afterwards.
A slot that meets such a row needs a larger budget, or `pg_replication_slot_advance`.

## Test
`small_budget::a_change_is_charged_while_its_text_is_being_made` and `small_budget::a_small_row_with_a_large_text_is_charged_when_it_is_decoded`.
