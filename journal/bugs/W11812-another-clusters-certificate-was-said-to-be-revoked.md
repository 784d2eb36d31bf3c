# Another cluster's certificate was said to be revoked

Found by a model testing upgrades and the operator's tools.

## How it showed
Production's stolen certificate was revoked with staging's `--out`. The command succeeded, and production still admitted the key.

## Cause
It took a serial number without asking who had signed the certificate.

## Fix
A certificate must bear the signature of an authority in the directory's `ca.pem`.

## Test
`a_file_that_is_read_in_part_or_is_another_authoritys_revokes_nothing`.
