# C109: JDBC's `CallableStatement` cannot call a function or procedure that has a result

Found by a model testing clients and drivers.

## How it showed
**Promise:** stock clients work (P172), and a statement gives PostgreSQL's answer or `0A000` (P126). **Needs:** plain use.
**Shows:** `{? = call fare(7)}` and `{call charge(7, ?)}` with `registerOutParameter`. Expected: 1050. Got: `42883`, that the routine does not exist. 3 of 3 with pgjdbc 42.5.5, and also with 42.7.7. **Control:** the same routines by a `PreparedStatement`.

## Cause
pgjdbc sends each OUT parameter as a null of type `void`. PostgreSQL leaves such a parameter out of a function's arguments, and treats it as untyped in a `CALL`. `arguments` in `crates/planner/src/bind/call.rs` and `ProcedureCall::compile_with` in `crates/sql/src/routine/procedure.rs` do neither.

## Fix
A function's call leaves such a parameter out, and `CALL` infers its type.

## Test
`a_void_parameter_stands_for_a_routines_output` in `crates/server/tests/server/driver_habits.rs`.
