# W2510: the console shows what a subscriber's routine raises

Found by a model testing backups and upgrades.

## How it showed
A card number was in the log, and in the events of `status`.

## Cause
`for_log` (`sql/src/session/subscriber/launcher.rs`) logs the message of any error whose code is that of a passing fault, whoever raised it.

## Fix
None yet.

## Test
`checks/known-bugs/W2510-console-shows-what-a-subscribers-routine-raises.py`, which is expected to fail.
