# N120: A new cluster's certificate expires after 365 days

Found by a model reading the project's records.

## How it showed
A new cluster's certificate expires after 365 days, and any restart or failover can then stop it. A machine whose clock is past that date cannot connect either. It is new in 0.2.0, with a warning 30 days ahead. Recorded: `docs/runbook.md`, `journal/certificates.md`.

## Cause
`certs` gave a new folder a life of 365 days, and nodes cannot renew it, as the authority's key stays off them.

## Fix
A new folder's certificate has no end unless `--valid-for` gives it one, as in 0.1.0. The price is that a leaked key does not run out by default; the remedy for a leak was a new authority in any case. A folder made by 0.2.0 keeps its year until it is renewed with `--valid-for forever`.

## Test
`a_renewal_keeps_the_last_life_and_a_failed_one_changes_nothing`, in `crates/ledgerline/tests/cluster/certificates.rs`, and `drifting-clocks` in `checks/promises`, which now has the default certificates.
