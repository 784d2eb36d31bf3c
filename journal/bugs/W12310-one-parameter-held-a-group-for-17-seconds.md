# W12310: one parameter held up a whole lane, and ignored its timeout

Found in 0.3.0 by a model that tested the guards.

## How it showed
A `jsonb` of 9 kB, with a thousand numbers such as `1e131071`, took 17 s under a timeout of 1 s. Every other grouped call of that event loop waited as long.

## Cause
Parameters were read as calls were added, outside the timer of the passes. Their decoded size was not looked at either.

## Fix
Calls can be added only through an `Intake`, which exists only within the timer, the memory budget and the guard against panics. Decoded parameters are bounded for a call and for a connection.
Each connection brings its deadline, and its calls leave while a whole pass still fits before that. The others can still lose one pass, 250 ms, to such a call, and its own timeout fires that much late.

## Test
`crates/sql/src/group/tests/admission.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
