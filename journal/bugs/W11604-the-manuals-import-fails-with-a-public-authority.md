# `import … sslmode=verify-full` fails if the source's certificate is from a public authority

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** docs/operate/migrate.md gives that string, and asks for `sslrootcert` only for a private authority.
- **Needs:** plain use. The script makes its authority one of the system's, by `SSL_CERT_FILE`.
- **Shows:** import's own connection succeeds, and then `pg_dump` fails with `root certificate file "~/.postgresql/root.crt" does not exist`. 2 of 2.
- **Control:** with `sslrootcert` it passes.
- **Cause:** `config` in crates/source/src/tls.rs takes the system's authorities by default, and libpq takes that file (PostgreSQL's manual, "SSL Support"). `dump` in import/schema.rs does not bridge the two.

## Fix
`pg_dump` is given the file of the system's authorities, with `verify-full`, which is what the command's own connections demand.

## Test
`libpq_is_given_the_file_of_the_systems_authorities` in `crates/source/src/conninfo.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
