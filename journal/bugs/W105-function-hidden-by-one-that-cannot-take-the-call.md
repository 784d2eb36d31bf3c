# W105: a function was hidden by one that could not take the call

## How it showed
With `one.m(x int)` before `two.m(y int)` in the search path, `m(y => 1)` failed with `42883`, or called a worse match if there was one.
So did a call that only the later function's defaults suited.

## Cause
The catalog dropped a function whose input types an earlier one had, before the call's names and number of arguments were looked at.

## Fix
A call gets all the namesakes, and one hides another only if both can take it.

## Cost
None.

## Test
The last part of `crates/server/tests/scripts/hidden_functions.sql`.
