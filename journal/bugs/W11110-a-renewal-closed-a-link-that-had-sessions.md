# W11110: a renewal closed a link that still had sessions

Found by a model testing the gateway, on release 0.3.0.

## How it showed
The gateway's `ca.pem` gained an authority, a node restarted, and the certificate was renewed. That ended idle sessions and open transactions.

## Cause
A link counted as unused when no session had logged in under the files that it was opened with. But older sessions with the same certificate had moved to it.

## Fix
A link is kept for as long as any session knows its certificate, whatever the other files were.

## Test
`a_renewal_keeps_the_links_that_were_opened_after_the_authorities_changed` in `crates/ledgerline/tests/cluster/gateway/access.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
