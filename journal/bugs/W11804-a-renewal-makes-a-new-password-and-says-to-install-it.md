# A renewal in a directory without `password` makes a new one, and says to install it

Found by a model testing upgrades and the operator's tools.

## How it showed
- **Promise.** A renewal needs a directory with `ca.key`, `ca.pem`, `revoked.crl` and the last `node.pem` (docs/operate/security.md).
- **What happens.** On just that directory, `certs` also draws a new `password` and `console-token`, and prints "Nodes need all of it but ca.key and machines/". Doing so overwrites each machine's copy of a password that only a superuser can reset. `status` stays healthy, and `verify` gets `28P01`. The manual itself says to install only `node.pem` and `node.key`.
- **Shown** in 3 runs of 3. **Control:** the directory has both secrets.
- **Cause.** `create` in crates/ledgerline/src/config/secrets.rs makes whatever is missing, also in a renewal. `issue` in commands/certs.rs prints the words of a first set-up.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11804-a-renewal-makes-a-new-password-and-says-to-install-it.py) is expected to fail.
