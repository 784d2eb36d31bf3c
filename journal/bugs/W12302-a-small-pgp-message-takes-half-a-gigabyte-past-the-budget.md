# A small compressed PGP message takes half a gigabyte that no budget counts, and a dozen can end the node

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** crash.
- **Promise:** as W12301.
- **Needs:** `pgcrypto`, any role, and a compressed message that holds 250 MB, as PostgreSQL makes it.
- **What happens:** six calls of `pgp_sym_decrypt` at once took 2.3 to 3.2 GB under a budget of 128 MB, before each got `53200`. Twelve ended a writer that was capped at 5 GB.
- **Shown:** 3 of 3, and the crash once in one try. The control's message holds 2.5 MB.
- **Cause:** `decrypt` in `value/src/builtin/pgp.rs` inflates up to 256 MB in one call, and copies that, before anything is paid for.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12302-a-small-pgp-message-takes-half-a-gigabyte-past-the-budget.py) is expected to fail.
