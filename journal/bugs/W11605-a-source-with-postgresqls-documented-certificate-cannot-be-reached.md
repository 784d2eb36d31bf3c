# A source with a certificate of X.509 version 1, as PostgreSQL's manual makes it, cannot be reached

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** `sslmode` and `sslrootcert` are supported (docs/operate/change-streams.md). In libpq, `prefer` and `require` take any certificate.
- **Needs:** the manual's recipe with an authority ("Creating Certificates"), which gives a certificate of X.509 version 1 with Debian 12's OpenSSL 3.0.
- **Shows:** libpq connects with TLS. `CREATE SUBSCRIPTION` fails with `UnsupportedCertVersion`, with no `sslmode` and with `require`. 2 of 2.
  In one further run the manual's other recipe, a self-signed certificate that is named as `sslrootcert`, failed with `CaUsedAsEndEntity` under `verify-ca` and `verify-full`, where libpq connects.
- **Control:** a certificate of version 3 under the same kind of authority works.
- **Cause:** `Verifier` in crates/source/src/tls.rs leaves the handshake's signature to webpki, which parses only version 3. `dial` in login.rs has no second try without TLS, as libpq's `prefer` has.

## Fix
Where no authority is checked, the handshake's signature is not checked either. It proved nothing there, since anybody can make a certificate and sign with it. So `prefer` and `require` connect.
The modes that verify still need version 3, since the library builds no chain from any other. [The script](../../checks/known-bugs/W11605-a-source-with-postgresqls-documented-certificate-cannot-be-reached.py) now shows that.

## Test
`a_source_whose_certificate_was_made_as_postgresqls_manual_says_can_be_reached` in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
