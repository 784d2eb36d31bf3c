# W210: TLS records of 16 kB stalled libpq's non-blocking calls

## How it showed
An audit timed out on an idle cluster, waiting for an answer that the server had sent in full. It depended on the answer's size alone.
With psycopg on libpq 15 and a new TLS connection, `SELECT repeat('x', 100) FROM generate_series(1, 442)` never returned.
PostgreSQL 15 did not do this to the same client, and libpq 18.7 was not affected.

## Cause
rustls puts up to 16 kB in a record. libpq makes room for only 8 kB before it reads, and then its caller waits on the socket. If the
answer's last record did not fit, its end lay in OpenSSL's buffer, and the socket never became readable. PostgreSQL sends at most
8 kB in a record, which always fits.

## Fix
`Door::new` in `crates/server/src/login.rs` limits records to 8,192 bytes, whatever configuration it is given. Every TLS connection
to the SQL port is accepted there. The HTTP and node ports are unchanged, as libpq does not read them.

## Cost
A large answer takes twice as many records, each with 22 bytes of overhead: about 0.13% more bytes. The time was not measured.

## Test
`no_tls_record_holds_more_than_libpq_makes_room_for` in `crates/server/tests/server/login.rs` relays a large answer to `psql` and
checks the length of each record. So it does not depend on the version of libpq.
