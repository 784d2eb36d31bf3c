# W8552: the shipped etcd settings need a revocation list

Found in [a try of revocation, logins and vanished clients](../testing/revocation-logins-and-vanished-clients.md).

## How it showed
With `deploy/etcd.env` and secrets from before revocation, etcd started and then refused every client and peer. So would it for any script that installs only the three files of the earlier guide.

## Cause
The file named `revoked.crl`, and etcd refuses everybody while that is missing.

## Fix
The two settings are comments until the first revocation, and `certs --revoke` says to turn them on.

## Test
None in the suites. etcd 3.4.23 was run from the shipped file in all three states: as it was, as it is, and with the settings on.
