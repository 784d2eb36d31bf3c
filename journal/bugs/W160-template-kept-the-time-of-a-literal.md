# W160: a statement that was sent again could keep the time of its second run

## How it showed
`SELECT '(1,n"o"w,)'::paid`, sent many times, gave the time of its second run from then on, in every session of that thread. An `INSERT`
would have stored that time. It came with [W100](W100-literal-read-again-at-each-run.md), and was never released.

## Cause
A statement whose literals have always been the same lends its own plan to its template, and that plan now has the time in it. The
template looked only for words such as `now` in the text, and quotes inside a row's literal can hide those.

## Fix
A plan whose compilation read the clock becomes no template, as it already did not enter the cache of statements.

## Cost
None.

## Test
`crates/server/tests/scripts/literal_moments.sql`.
