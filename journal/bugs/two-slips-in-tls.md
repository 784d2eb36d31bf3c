# A cancel ended TLS abruptly, and direct TLS selected no protocol

## How it showed
Newer libpq reported a cancel as failed although it had worked, and refused `sslnegotiation=direct`.

## Fix
A cancel's connection ends with `close_notify`, and the server selects the ALPN name `postgresql`. As in PostgreSQL 17, a client that offers only other names is refused.

## Test
`direct_tls_selects_the_protocol_and_a_cancel_ends_it_in_good_order`, in `crates/server/tests/server/login.rs`.
