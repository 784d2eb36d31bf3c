# W11809: `LEDGERLINE_GROUP_CALLS=OFF` ended a node at its first login

Found in 0.3.0 by a model that tested the operator's tools.

## How it showed
The node started and joined, and panicked when the first session was made. An empty value, or a carriage return, did the same.

## Cause
The variable was first read by a session, and compared with the three values by an assertion.

## Fix
It is trimmed and read as `SET` would read it, and an empty one counts as unset. `Server::start` reports any other value, with the choices.

## Test
`the_environment_takes_what_set_does_and_reports_the_rest`, in `crates/sql/src/settings/group_calls.rs`. It calls a new function, so it was not run on the old code.
