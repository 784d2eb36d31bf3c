# Import's `pg_dump` went without the TLS that import demands

Found by a model testing what the product assumes of its surroundings.

## How it showed
The string had `sslrootcert` and no `sslmode`, and listed a server without TLS before the source. `pg_dump` gave that server the password in the clear, and its schema was imported.

## Cause
Our own client takes an authority to mean `verify-ca`. The string was handed on without that, and libpq's default is `prefer`.

## Fix
`ConnInfo::with_defaults` spells the mode out, from the function that our own client asks. With such a list of hosts the import now fails, since libpq does not go on to the second.

## Test
`libpq_is_told_of_the_tls_that_an_authority_demands`, which was not run on the old code. The reproducer was.
