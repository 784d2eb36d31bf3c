# W2510: the console shows what a subscriber's routine raises

Found by a model testing backups and upgrades.

## How it showed
A card number was in the log, and in the events of `status`.

## Cause
`for_log` (`sql/src/replication/subscriber/launcher.rs`) logs the message of any error whose code is that of a passing fault, whoever raised it.

## Fix
A message that a routine wrote is not logged, whatever its code. It stays in `last_error`.

## Test
`what_a_routine_raises_is_not_logged_whatever_its_code`.
