# W11609: `AWS_ENDPOINT_URL_S3` overrode the endpoint in the archive's URL

Found in 0.3.0 by a model that tested the program's assumptions about its machines.

## How it showed
With that variable set, a healthy cluster put all its backups in another store than its URL named.

## Cause
The library has two keys for an endpoint, and prefers the one that this variable sets. We set only the other.

## Fix
The URL's `endpoint` sets both.

## Test
`the_urls_endpoint_wins_over_both_variables` in `crates/host/src/real/objects.rs`.
It was not run on the old code.
