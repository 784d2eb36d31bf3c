# C111: `transaction_isolation` at login was ignored

Found by a model testing clients.

## How it showed
`-c transaction_isolation=serializable` gave a session at `READ COMMITTED`.

## Cause
The setting was applied to the login's own transaction.

## Fix
The login gets `25001`, as in PostgreSQL, unless the level is the session's default.

## Test
`an_isolation_level_that_would_be_ignored_is_refused`.
