# A source with a certificate of X.509 version 1, as PostgreSQL's manual makes it, cannot be reached

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** `sslmode` and `sslrootcert` are supported (docs/operate/change-streams.md). In libpq, `prefer` and `require` take any certificate.
- **Needs:** the manual's recipe with an authority ("Creating Certificates"), which gives a certificate of X.509 version 1 with Debian 12's OpenSSL 3.0.
- **Shows:** libpq connects with TLS. `CREATE SUBSCRIPTION` fails with `UnsupportedCertVersion`, with no `sslmode` and with `require`. 2 of 2.
  In one further run the manual's other recipe, a self-signed certificate that is named as `sslrootcert`, failed with `CaUsedAsEndEntity` under `verify-ca` and `verify-full`, where libpq connects.
- **Control:** a certificate of version 3 under the same kind of authority works.
- **Cause:** `Verifier` in crates/source/src/tls.rs leaves the handshake's signature to webpki, which parses only version 3. `dial` in login.rs has no second try without TLS, as libpq's `prefer` has.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11605-a-source-with-postgresqls-documented-certificate-cannot-be-reached.py) is expected to fail.
