# `promtool test rules`: which alerts fire in each situation of the runbook, and that no others do.
# scripts/rehearse.sh asks the same of a live cluster.
rule_files: [../alerts.yml]
evaluation_interval: 5s

tests:
  - name: a failover of ten seconds wakes nobody
    interval: 5s
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "1x10 stale" }
      - { series: 'ledgerline_writable{instance="db-2"}', values: "0x12 1x20" }
      - { series: 'ledgerline_lag_seconds{instance="db-3"}', values: "0x10 5 10 0x20" }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[3m])', eval_time: 150s, exp_samples: [] }

  - name: a writer that waits for copies is not reported as missing
    interval: 1m
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "0x3" }
      - { series: 'ledgerline_recovering{instance="db-1"}', values: "0x3" }
      - { series: 'ledgerline_blocked_groups{instance="db-1"}', values: "267x3" }
    promql_expr_test:
      - &firing
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="CommitsStalled"}', value: 1 }]

  - name: a recovery that waits for copies is not reported as stalled commits
    interval: 1m
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "0x3" }
      - { series: 'ledgerline_recovering{instance="db-1"}', values: "1x3" }
      - { series: 'ledgerline_blocked_groups{instance="db-1"}', values: "400x3" }
      - { series: 'ledgerline_lag_seconds{instance="db-2"}', values: "60x3" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="RecoveryWaiting"}', value: 1 }] }

  - name: with no database node there are no metrics, and still an alert
    interval: 1m
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="RecoveryWaiting"}', value: 1 }] }

  - name: a lost zone is two alerts, however many nodes it has
    interval: 1m
    input_series:
      - &writable { series: 'ledgerline_writable{instance="db-1"}', values: "1x200" }
      - { series: 'ledgerline_groups{instance="db-1",copies="4"}', values: "400x3" }
      - { series: 'up{job="ledgerline",zone="c",instance="store-c1"}', values: "0x3" }
      - { series: 'up{job="ledgerline",zone="c",instance="store-c2"}', values: "0x3" }
    promql_expr_test:
      - <<: *firing
        exp_samples: [{ labels: '{alertname="ZoneLost"}', value: 1 }, { labels: '{alertname="NodeDown"}', value: 1 }]

  - name: a node that serves only its metrics is down
    interval: 1m
    input_series:
      - *writable
      - { series: 'up{job="ledgerline",zone="c",instance="store-c1"}', values: "1x20" }
      - { series: 'ledgerline_starting{zone="c",instance="store-c1"}', values: "1x20" }
      - &five_copies { series: 'ledgerline_groups{instance="db-1",copies="5"}', values: "400x20" }
    promql_expr_test:
      - { <<: *firing, eval_time: 18m, exp_samples: [{ labels: '{alertname="NodeDown"}', value: 1 }] }

  - name: a copy that stays missing is reported though every node answers
    interval: 1m
    input_series: [*writable, *five_copies]
    promql_expr_test:
      - { <<: *firing, exp_samples: [] }
      - { <<: *firing, eval_time: 18m, exp_samples: [{ labels: '{alertname="CopyMissing"}', value: 1 }] }

  - name: slow voters page only if commits go on waiting for them
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_voters_delaying_commits{instance="db-1",part="disk"}', values: "0 3 0 0 3x16" }
    promql_expr_test:
      - { <<: *firing, eval_time: 3m, exp_samples: [] }
      - { <<: *firing, eval_time: 8m, exp_samples: [{ labels: '{alertname="SlowVoters"}', value: 1 }] }

  - name: the archive stays behind through a failover
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_archive_lag_milliseconds{instance="db-1"}', values: "60000 120000 180000 0" }
      - { series: 'ledgerline_archive_lag_milliseconds{instance="db-2"}', values: "0 0 0 240000" }
    promql_expr_test:
      - { <<: *firing, eval_time: 3m, exp_samples: [{ labels: '{alertname="ArchiveBehind"}', value: 1 }] }

  - name: a zone stays lost when no writer is left to count copies
    interval: 1m
    input_series:
      - { series: 'up{job="ledgerline",zone="c",instance="store-c1"}', values: "0x3" }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="ZoneLost",alertstate="firing"})', eval_time: 2m, exp_samples: [{ labels: "{}", value: 1 }] }

  - name: a disk is reported when it is full, or has been filling for an hour
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_storage_disk_full{instance="full"}', values: "1x200" }
      - { series: 'ledgerline_disk_free_bytes{instance="filling"}', values: "2000-10x200" }
      - { series: 'ledgerline_disk_free_bytes{instance="new"}', values: "2000 1000x200" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="DiskFull"}', value: 1 }] }
      - { <<: *firing, eval_time: 65m, exp_samples: [{ labels: '{alertname="DiskFull"}', value: 2 }] }

  - name: a disk is reported once it is so nearly full that inserts may be refused
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_disk_free_bytes{instance="short"}', values: "50x9" }
      - { series: 'ledgerline_storage_reserve_bytes{instance="short"}', values: "64x9" }
      - { series: 'ledgerline_disk_free_bytes{instance="roomy"}', values: "500x9" }
      - { series: 'ledgerline_storage_reserve_bytes{instance="roomy"}', values: "64x9" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="DiskFull"}', value: 1 }] }

  - name: a snapshot is reported well before it is ended
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_oldest_snapshot_held_bytes{instance="db-1"}', values: "0+100x9" }
      - { series: 'ledgerline_snapshot_log_limit_bytes{instance="db-1"}', values: "1600x9" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [] }
      - { <<: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="OldSnapshot"}', value: 1 }] }

  - name: an archive that falls behind, and then has a gap
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_archive_lag_milliseconds{instance="db-1"}', values: "1200 1200 60000+60000x2 1200x4" }
      - { series: 'ledgerline_archive_open_gap{instance="db-1"}', values: "0x4 1x4" }
    promql_expr_test:
      - { <<: *firing, eval_time: 2m, exp_samples: [] }
      - { <<: *firing, eval_time: 4m, exp_samples: [{ labels: '{alertname="ArchiveBehind"}', value: 1 }] }
      - { <<: *firing, eval_time: 7m, exp_samples: [{ labels: '{alertname="ArchiveGap"}', value: 1 }] }

  - name: a standby region needs no writer, falls behind, is stuck, and at last has stopped
    interval: 1m
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "0x10" }
      - { series: 'ledgerline_region_leads{instance="db-1"}', values: "1x10" }
      - { series: 'ledgerline_region_lag_seconds{instance="db-1"}', values: "1 4 60+60x5 0x2" }
      - { series: 'ledgerline_region_stuck{instance="db-1"}', values: "0x4 1x2 0x2" }
      - { series: 'ledgerline_region_stopped{instance="db-1"}', values: "0x8 1x1" }
    promql_expr_test:
      - { <<: *firing, eval_time: 2m, exp_samples: [] }
      - { <<: *firing, eval_time: 4m, exp_samples: [{ labels: '{alertname="RegionBehind"}', value: 1 }] }
      - { <<: *firing, eval_time: 7m, exp_samples: [{ labels: '{alertname="RegionStuck"}', value: 1 }] }
      - { <<: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="RegionStopped"}', value: 1 }] }

  - name: upkeep of the archive that fails once is not reported, and that keeps failing is
    interval: 1m
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "1x30" }
      - { series: 'ledgerline_archive_failed_upkeep_total{instance="a-1"}', values: "0 0 1x28" }
      - { series: 'ledgerline_archive_failed_upkeep_total{instance="a-2"}', values: "0+1x30" }
    promql_expr_test:
      - { <<: *firing, eval_time: 18m, exp_samples: [{ labels: '{alertname="ArchiveUpkeepFailing"}', value: 1 }] }

  - name: a slot that falls behind, and is then lost
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_slot_bound_bytes{instance="db-1"}', values: "100x9" }
      - { series: 'ledgerline_slot_held_bytes{instance="db-1"}', values: "20 20 20 50 90 0" }
      - { series: 'ledgerline_slots_lost{instance="db-1"}', values: "0 0 0 0 0 1" }
    promql_expr_test:
      - { <<: *firing, eval_time: 2m, exp_samples: [] }
      - { <<: *firing, eval_time: 4m, exp_samples: [{ labels: '{alertname="SlotBehind"}', value: 1 }] }
      - { <<: *firing, eval_time: 5m, exp_samples: [{ labels: '{alertname="SlotLost"}', value: 1 }] }

  - name: a subscription that keeps failing
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_subscriptions_failing{instance="db-1"}', values: "1 0 1x7" }
    promql_expr_test:
      - { <<: *firing, eval_time: 6m, exp_samples: [] }
      - { <<: *firing, eval_time: 7m, exp_samples: [{ labels: '{alertname="SubscriptionFailing"}', value: 1 }] }

  - name: a replica that is behind a working writer, or has never reached it
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_lag_seconds{instance="db-2"}', values: "2x3" }
      - { series: 'ledgerline_lag_seconds{instance="db-3"}', values: "Inf Inf Inf" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="ReplicaRefusing"}', value: 2 }] }

  - name: each node that does not reach the metadata store is reported
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_metadata_reachable{instance="db-1"}', values: "0x9" }
      - { series: 'ledgerline_metadata_reachable{instance="db-2"}', values: "1x3 0x6" }
    promql_expr_test:
      - { <<: *firing, eval_time: 25s, exp_samples: [] }
      - { <<: *firing, exp_samples: [{ labels: '{alertname="MetadataUnreachable"}', value: 1 }] }
      - { <<: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="MetadataUnreachable"}', value: 2 }] }

  - name: a member of etcd that stays away is reported
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_metadata_members_missing{instance="db-1"}', values: "1x3 0x6" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="MetadataMemberMissing"}', value: 1 }] }
      - { <<: *firing, eval_time: 6m, exp_samples: [] }

  - name: a store that fills and a node without a free connection are reported
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_metadata_uncompacted{instance="db-1"}', values: "1x3 0x6" }
      - { series: 'ledgerline_connections{instance="db-1"}', values: "99x3 100x6" }
      - { series: 'ledgerline_connection_limit{instance="db-1"}', values: "100x9" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="MetadataFilling"}', value: 1 }] }
      - { <<: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="ConnectionsFull"}', value: 1 }] }

  - name: sessions that stay behind one transaction page, even if a scrape misses them, and a short stall does not
    interval: 5s
    input_series:
      - { series: 'ledgerline_writable{instance="db-1"}', values: "1x60" }
      - { series: 'ledgerline_stalled_sessions{instance="db-1"}', values: "32x10 0 32x13 0x40" }
      - { series: 'ledgerline_stalled_sessions{instance="db-2"}', values: "0x23 5 0x40" }
    promql_expr_test:
      - { <<: *firing, eval_time: 2m, exp_samples: [{ labels: '{alertname="SessionsStalled"}', value: 1 }] }
      - { <<: *firing, eval_time: 3m, exp_samples: [] }

  - name: lost commits are reported by the node that holds them, and by the writer once that is stopped
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_storage_quarantined{instance="b1"}', values: "1x3 stale" }
      - { series: 'ledgerline_loss_reports{instance="db-1"}', values: "0x3 1x2 0x3" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="CommitsLost"}', value: 1 }] }
      - { <<: *firing, eval_time: 5m, exp_samples: [{ labels: '{alertname="CommitsLost"}', value: 1 }] }
      - { <<: *firing, eval_time: 8m, exp_samples: [] }

  - name: files that are set aside page as a possible loss until they are gone
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_storage_set_aside_disks{instance="b1"}', values: "1x3 0x3" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="DiskSetAside"}', value: 1 }] }
      - { expr: 'count(ALERTS{severity="page"})', eval_time: 2m, exp_samples: [{ labels: '{}', value: 1 }] }
      - { <<: *firing, eval_time: 5m, exp_samples: [] }

  - name: an old copy of the metadata is reported while commits still go on
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_old_metadata{instance="db-1"}', values: "1x3" }
      - { series: 'ledgerline_old_metadata{instance="db-2"}', values: "0x3" }
    promql_expr_test:
      - { <<: *firing, exp_samples: [{ labels: '{alertname="OldMetadata"}', value: 1 }] }

  - name: a certificate's end makes one ticket a month ahead, and pages a week ahead
    interval: 1m
    input_series:
      - *writable
      - { series: 'ledgerline_certificate_remaining_seconds{instance="a1"}', values: "3e6 2e6 5e5 3e7" }
      - { series: 'ledgerline_certificate_remaining_seconds{instance="b1"}', values: "3e6 2e6 3e7 3e7" }
      - { series: 'ledgerline_certificate_refused{instance="b1"}', values: "1x8" }
    promql_expr_test:
      - { <<: *firing, eval_time: 30s, exp_samples: [] }
      - { <<: *firing, eval_time: 1m, exp_samples: [{ labels: '{alertname="CertificateExpiring"}', value: 1 }] }
      - { expr: 'count(ALERTS{severity="page"})', eval_time: 1m, exp_samples: [] }
      - { expr: 'count(ALERTS{severity="page"})', eval_time: 2m, exp_samples: [{ labels: '{}', value: 1 }] }
      - { <<: *firing, eval_time: 3m, exp_samples: [] }
      - { <<: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="CertificateRefused"}', value: 1 }] }

  - name: a sick node is named with its sign
    interval: 5s
    input_series:
      - { series: 'ledgerline_writable{instance="db-2"}', values: "1x30" }
      - { series: 'ledgerline_sick_starved{instance="db-1"}', values: "0x30" }
      - { series: 'ledgerline_sick_narrow_link{instance="db-1"}', values: "0 0 1 0x27" }
    promql_expr_test:
      - expr: count by (alertname, instance, sign) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{ labels: '{alertname="NodeSick", instance="db-1", sign="on a narrow link"}', value: 1 }]
      - { <<: *firing, eval_time: 2m, exp_samples: [] }
