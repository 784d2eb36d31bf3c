# W1200: the log and the console showed a subscription's rows

Found by a model testing the operator's tools and change streams.

## How it showed
A check refused a replicated row, and its card number was on the console.

## Cause
The whole error was logged, with its detail.

## Fix
The log has the code, and points to `last_error`. Even a message can quote a value, so only that of a passing fault, such as a lost connection, is logged.

## Test
`a_refused_row_is_shown_to_superusers_and_not_logged`.
