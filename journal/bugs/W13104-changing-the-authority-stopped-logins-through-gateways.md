# W13104: the documented change of the authority stopped logins through gateways

Found by a model testing clients and connectors.

## How it showed
After the third step every login through a gateway waited 30 s and failed, while its metrics showed a writer and no refused certificate.

## Cause
The steps left out the gateway's certificate. The gateway took up a `ca.pem` that had not signed that, and nodes refused its new links. Its metric counted the old ones, which no new session could use.

## Fix
The second step now names gateways. A gateway refuses such files, as a node does, and `ledgerline_gateway_has_writer` counts only the links that a new session could use.

## Test
`a_gateway_refuses_authorities_that_did_not_sign_its_certificate` in `crates/ledgerline/tests/cluster/gateway/access.rs`. The finder's script passes now.
