# N120: A new cluster's certificate expires after 365 days

Found by a model reading the project's records.

## How it showed
A new cluster's certificate expires after 365 days, and any restart or failover can then stop it. A machine whose clock is past that date cannot connect either. It is new in 0.2.0, with a warning 30 days ahead. Recorded: `docs/runbook.md`, `journal/certificates.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N120-a-default-certificate-stops-the-cluster.py`, which is expected to fail.
