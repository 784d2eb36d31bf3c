# W11611: a ticket expired by another node's clock

Found by a model that tested what the code assumes of its surroundings, on release 0.3.0.

## How it showed
With one node's clock two hours ahead, a switchover to it ended every idle session, though they were seconds old.

## Cause
One node's wall clock dated a ticket, and another's judged it.

## Fix
A ticket has no date. It lasts as long as its key, and keys last for three periods. Any node begins a new period when its own steady clock has seen the present one last half an hour.

## Test
`a_ticket_keeps_its_bytes_and_lasts_until_its_key_or_its_session_ends` in `crates/server/src/tickets/mod.rs` shows the expiry. No test in the suites shifts a clock. It was not run against the old code, whose interfaces it does not fit; the finder's script fails there, and passes now.
