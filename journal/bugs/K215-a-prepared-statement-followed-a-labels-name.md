# K215: a prepared statement followed a label's name

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
After `'open'` was renamed and `'paid'` took its name, a prepared `DELETE` removed the paid rows. A held cursor printed the old names.

## Cause
Any DDL has a statement compiled again from its text. A row that is held in memory has its labels' names in it.

## Fix
A statement keeps the versions of the enums by which its literals were read, and reads them by those again (`planner/src/labels.rs`). Once a label has been renamed, that compilation is not shared,
and is not prepared again by name on another node. `FETCH` gives each label its present name.

Treating such literals as those of times are treated was dropped, since no statement with an enum's literal could then have been shared.
A routine's statements still follow the name, as they do in any new session of PostgreSQL.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
