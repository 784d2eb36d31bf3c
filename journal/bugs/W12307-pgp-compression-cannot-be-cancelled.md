# PGP compression cannot be cancelled

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** hang. It is akin to U16, but 3 MB is enough to wait 2 s.
- **Promise:** as W12308.
- **Needs:** `pgp_sym_encrypt` with `compress-algo=1, compress-level=9`, on text with few distinct letters.
- **What happens:** 16 MB ran for 7 to 9 s under a timeout of 0.5 s.
- **Shown:** 3 of 3. The control does not compress.
- **Cause:** `encrypt` in `value/src/builtin/pgp.rs` compresses in one call.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12307-pgp-compression-cannot-be-cancelled.py) is expected to fail.
