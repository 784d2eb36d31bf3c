# `import … sslmode=verify-full` fails if the source's certificate is from a public authority

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** docs/operate/migrate.md gives that string, and asks for `sslrootcert` only for a private authority.
- **Needs:** plain use. The script makes its authority one of the system's, by `SSL_CERT_FILE`.
- **Shows:** import's own connection succeeds, and then `pg_dump` fails with `root certificate file "~/.postgresql/root.crt" does not exist`. 2 of 2.
- **Control:** with `sslrootcert` it passes.
- **Cause:** `config` in crates/source/src/tls.rs takes the system's authorities by default, and libpq takes that file (PostgreSQL's manual, "SSL Support"). `dump` in import/schema.rs does not bridge the two.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11604-the-manuals-import-fails-with-a-public-authority.py) is expected to fail.
