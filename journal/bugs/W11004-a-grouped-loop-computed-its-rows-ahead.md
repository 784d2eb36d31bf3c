# W11004: a grouped `FOR` loop overdrew a wallet

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
A procedure looped over fares, with the wallet's balance from a volatile function in the loop's query, and paid each fare that the balance covered. Grouped, every row had the first balance, so a wallet of 100 paid 60 twice.

## Cause
That of [W11000](W11000-a-grouped-insert-computed-its-rows-ahead.md). The machine reads a loop's rows at its start. The ordinary path reads one at a time in a procedure, and ten at first in a function.

## Fix
The same: a loop's query is checked within `Compiler::ahead_of_writes`.

## Test
`whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`. Its loops have twelve rows, so that functions differ too. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
