# K223: a terminated session went on through its gateway

The manual admitted that a hostile gateway could do this. A model that tried the admitted limits showed that the unchanged one did it too.

## How it showed
`pg_terminate_backend` returned true, and the session left `pg_stat_activity`. The link broke before the gateway had read the notice. The gateway took the session for idle, opened it again with its ticket, and its client committed.

## Cause
The only record of a session's end was the error that its node sent. A ticket stayed good for an hour whatever had happened since.

## Fix
Each carried session has a serial number, and the metadata store lists those that have ended. A node reads the list anew before it takes a ticket, and ends any session of its own that turns up in it. `pg_terminate_backend` answers only once the list has its victims, or warns if the store has been silent for 2 s. A timeout or another fatal error voids that node's tickets at once, and a client's own goodbye all of them within a second or so.

What is left: a session that ends while it has no node cannot be recorded, since the gateway has nobody to tell. Nor is one whose client hangs up in the middle of a short request. Its ticket lapses with its key. A hostile gateway gains nothing by that, as it could have kept the session open. [The design](../moving-a-session.md) has the cost.

## Test
`a_ticket_outlives_its_channel_and_dies_with_its_session_on_every_node` in `crates/ledgerline/tests/cluster/gateway/tickets.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
