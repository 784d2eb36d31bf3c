# W11003: a group stored a value that broke its domain's check

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
The check used `to_tsvector(VALUE)`, in a database whose configuration was `simple`. Grouped inserts were checked under `english`, and passed.

## Cause
Two things were missing. A domain's conditions were not held against the list of built-ins. And the runner copied three of the four settings that evaluation reads.

## Fix
The conditions are checked like any other expression. `Context::take_settings_of` names every field, and the configuration is part of the scope.
The domains of a routine's variables are compiled only as it runs, so there a volatile condition makes the call leave. `random()` in one would have used the runner's seed.

## Test
`whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
