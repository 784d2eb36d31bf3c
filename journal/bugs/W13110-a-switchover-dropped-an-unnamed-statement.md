# W13110: a switchover dropped an unnamed statement whose meaning was the same

Found by a model testing clients and connectors.

## How it showed
A statement with a literal time was prepared before a switchover, and its `Bind` afterwards got `26000`, though the time zone had not changed.

## Cause
It had been made from a template, which does not record that a literal depends on the zone. Compiled anew it did record that, and so the two seemed to differ.

## Fix
A statement from a template moves with the zone in which it was read. The next node compares that only if the statement turns out to depend on it.

## Test
`libpq_binds_its_login_to_the_gateway_copies_listens_and_keeps_its_unnamed_statement` in `crates/ledgerline/tests/cluster/gateway/sessions.rs`. The finder's script passes now.
