# W11108: a write behind the login committed under 57P03

Found by a model testing the gateway, on release 0.3.0. It was a wrong answer, though no stock driver is known to trigger it.

## How it showed
A client sent an insert straight behind its last message of SCRAM. The link broke before any reply came. The client was told that its login had been interrupted, and the row was in the table.

## Cause
The gateway took a session with no cancel key for one that could have run nothing. A node runs what follows a login without waiting for that key to be delivered.

## Fix
Until it has the key, the gateway remembers what it has sent. It says `57P03` only if that was the startup message and passwords, and `08007` otherwise.

## Test
`a_login_with_a_request_behind_it_may_have_committed` in `crates/link/src/conversation.rs`, and the tests of `requests.rs` beside it. It was not run against the old code, whose interfaces it does not fit; the finder's script fails there, and passes now.
