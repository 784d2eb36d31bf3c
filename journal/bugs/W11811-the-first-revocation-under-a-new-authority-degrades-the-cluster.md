# The first revocation under a new authority leaves the cluster degraded until every node has restarted

Found by a model testing upgrades and the operator's tools.

## How it showed
- **Promise.** A change of authority and a revocation restart no node (docs/operate/security.md).
- **What happens.** Every node says that the new `revoked.crl` is "missing or out of date". The runbook's remedy is to install the newest list, which this is. `status --wait` fails meanwhile, so the manual's rolling restart cannot be followed either.
- **Needs.** One revocation under the old authority, and one under the new.
- **Shown** in 3 runs of 3, and once more with etcd over TLS. **Control:** no revocation under the old authority.
- **Cause.** `take_up_list` in crates/ledgerline/src/config/certificates/reload.rs also counts revocations of an authority that is no longer trusted.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11811-the-first-revocation-under-a-new-authority-degrades-the-cluster.py) is expected to fail.
