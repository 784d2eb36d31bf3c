# O107: `ZoneLost` leaves the zone's etcd member dead while `status` is healthy, so the next lost zone has no failover

Found by a model testing the operator's tools.

## How it showed
**Promise:** the runbook's ZoneLost: "If the machines return, even with empty disks, do nothing", and "It is over when every group has 6 copies". `docs/promises.md`: "Commits go on without a zone … A replica takes over by itself". **Needs:** an ordinary fault.
**Shows:** each zone has an etcd member, with the settings of `deploy/etcd.env` but for TLS. Zone c returns with empty disks. Its member exits with "has already been bootstrapped", as etcd wants a member that lost its data removed and added again. `status` says healthy with no problem, and `ledgerline_metadata_reachable` is 1 everywhere. Zone a, with the writer, is lost later. Expected a failover; got no commit in 30 s (2 of 2). **Control:** the member's disk survives.

## Cause
ZoneLost has no step for etcd. `read_records` in `crates/ledgerline/src/status/observer.rs` and `watch_store` in `crates/volume/src/reach.rs` are content with any one endpoint, and `deploy/prometheus.yml` does not scrape etcd. So nothing reports a member that is down, for any reason.

## Fix
Each database node reads from every endpoint once a second. One that misses five rounds while another answers makes `status` degraded, and raises `ledgerline_metadata_members_missing` and the alert MetadataMemberMissing. ZoneLost has the step that replaces the member, and is not over until `status` is healthy. Ledgerline does not change etcd's membership itself.

## Test
`a_dead_member_of_etcd_is_reported_until_it_is_back`, in `crates/ledgerline/tests/cluster/failover.rs`, and a case in `deploy/tests/alerts.yml`.
