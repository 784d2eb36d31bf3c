# X10: `bench` and `audit` gave the superuser's password to an impostor

## How it showed
A process held the SQL port of a node that was down. It declined TLS and asked for the password in clear, and
`ledgerline bench --dir` sent it 46 times. Anyone on the network path could have done the same.

## Cause
These tools took the password from the secrets folder, but not the authority that lies beside it, and their client
answered whatever method the server asked for. `demo` did the same, and so did `verify` on a cluster without TLS.

## Fix
All four now get their target from one function, `own_target` in `ledgerline/src/clients.rs`. It requires TLS if the
cluster has it, with a certificate from the cluster's authority. The client then refuses to send the password in clear or
by MD5, and refuses a server that has not proved by SCRAM that it knows the password.

`ledgerline psql` already checked the certificate. It now also sets `PGREQUIREAUTH`, which matters only on a cluster
without TLS, and which libpq honours from version 16. A connection string that is given with `--dsn` is still read as
libpq reads it, since it may name any PostgreSQL server.

## Test
`doors::tools_do_not_give_the_password_to_an_impostor`, in the cluster tests, with TLS and without.
