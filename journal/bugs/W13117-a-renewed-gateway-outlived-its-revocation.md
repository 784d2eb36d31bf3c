# W13117: a gateway that had been renewed outlived its revocation

Found by a model testing clients and connectors. It was a security hole.

## How it showed
The operator revoked a gateway's `gateway.pem`, as the manual says. The sessions from before its last renewal went on committing.

## Cause
A renewal revokes nothing, and the gateway keeps its links with the earlier certificate. The command revoked only the file that it was given.

## Fix
Revoking the present certificate of a gateway, or of a single machine, also revokes all that its renewals have replaced, and names each. It is recognised by its bytes, so a copy of the file will do. An earlier certificate can still be revoked alone.

## Test
`a_gateway_is_revoked_with_the_certificates_that_it_had_before` in `crates/ledgerline/src/config/certificates/revoke.rs`, which was not run against the old code. The finder's script passes now.
