# Prometheus rules. Each has a section of the same name in docs/operate/runbook.md.
groups:
  - name: ledgerline
    rules:
      - alert: CommitsLost
        # The writer repeats the storage nodes' reports, so that stopping them does not clear it.
        expr: max(ledgerline_storage_quarantined or ledgerline_loss_reports) > 0
        labels: { severity: page }
        annotations: { summary: "Acknowledged commits were lost: a storage node holds some that the volume does not" }

      - alert: OldMetadata
        expr: max(ledgerline_old_metadata) == 1
        labels: { severity: page }
        annotations: { summary: "The metadata store is an old copy, so there can be no failover or repair" }

      - alert: MetadataLost
        expr: max(ledgerline_metadata_lost) == 1
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The metadata store has been emptied, and no writer has put it back" }

      - alert: CommitsStalled
        expr: ledgerline_oldest_commit_seconds > 2 or (ledgerline_blocked_groups > 0 and ledgerline_recovering == 0)
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Commits on {{ $labels.instance }} are waiting" }

      - alert: SessionsStalled
        # Clients with a lock_timeout come and go, so one scrape may find none waiting.
        expr: max_over_time(ledgerline_stalled_sessions[10s]) > 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} sessions on {{ $labels.instance }} wait behind one transaction" }

      - alert: RecoveryWaiting
        expr: >
          (max(ledgerline_writable == 1 or ledgerline_region_leads) or vector(0)) == 0
          unless on () (ledgerline_oldest_commit_seconds > 2 or (ledgerline_blocked_groups > 0 and ledgerline_recovering == 0))
        for: 15s
        labels: { severity: page }
        annotations: { summary: "No node takes writes" }

      - alert: LoginsFailing
        expr: ledgerline_login_failing == 1 or ledgerline_storage_unreachable == 1
        for: 15s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not let clients in" }

      - alert: NodeSick
        # A sick writer hands over within seconds, and may then look well, so a short episode counts.
        expr: >
          label_replace(max_over_time(ledgerline_sick_starved[1m]), "sign", "starved of CPU", "", "") == 1
          or label_replace(max_over_time(ledgerline_sick_narrow_link[1m]), "sign", "on a narrow link", "", "") == 1
          or label_replace(max_over_time(ledgerline_sick_lossy_link[1m]), "sign", "on a lossy link", "", "") == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is {{ $labels.sign }}, and another database node is not" }

      - alert: ZoneLost
        # Only a writer counts copies, and the alert must not clear because the writer is lost too.
        expr: sum(ledgerline_groups{copies=~"[0-4]"}) > 0 or count(max by (zone) (up{job="ledgerline"}) == 0)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A zone is lost, or as good as lost: one more loss stops commits" }

      - alert: DiskFull
        # A trend counts only after an hour, since a new node's first files look like a steep one.
        expr: >
          ledgerline_storage_disk_full == 1
          or ledgerline_disk_free_bytes < ledgerline_storage_reserve_bytes
          or (predict_linear(ledgerline_disk_free_bytes[1h], 4 * 3600) < 0 and ledgerline_disk_free_bytes offset 1h)
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} is full or nearly so, or will be within four hours" }

      - alert: DiskSetAside
        # A power cut that damages a disk can leave the same files as a loss, so a person must look.
        expr: ledgerline_storage_set_aside_disks > 0
        labels: { severity: page }
        annotations: { summary: "Commits may have been lost: {{ $labels.instance }} keeps a former disk's files, which may hold commits that the volume lacks" }

      - alert: OldSnapshot
        expr: ledgerline_oldest_snapshot_held_bytes > ledgerline_snapshot_log_limit_bytes / 4
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "An old snapshot holds {{ $value | humanize1024 }}B of disk on every copy" }

      - alert: ArchiveBehind
        # Whichever node is the writer, so that a failover does not begin the minute again.
        expr: max(ledgerline_archive_lag_milliseconds) / 1000 > 5
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The backup is {{ $value | humanizeDuration }} behind" }

      - alert: ArchiveGap
        expr: ledgerline_archive_open_gap == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The latest commits cannot be restored until the archive has new bases" }

      - alert: ArchiveUpkeepFailing
        expr: increase(ledgerline_archive_failed_upkeep_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot merge or collect the archive's objects" }

      - alert: RegionBehind
        expr: max(ledgerline_region_lag_seconds) > 15 unless on () max(ledgerline_region_stuck) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The standby region is {{ $value | humanizeDuration }} behind its source" }

      - alert: RegionStuck
        expr: max(ledgerline_region_stuck) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The standby region cannot go on" }

      - alert: RegionStopped
        expr: max(ledgerline_region_stopped) == 1
        labels: { severity: page }
        annotations: { summary: "This region has stopped writing, in favour of another" }

      - alert: SlotBehind
        expr: ledgerline_slot_held_bytes > ledgerline_slot_bound_bytes / 4
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A replication slot holds back over a quarter of what it may, and will be lost at the bound" }

      - alert: SlotLost
        expr: ledgerline_slots_lost > 0
        labels: { severity: ticket }
        annotations: { summary: "A replication slot is lost, and its consumer needs a new copy" }

      - alert: SubscriptionFailing
        expr: max(ledgerline_subscriptions_failing) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A subscription has stopped, and its source keeps its log meanwhile" }

      - alert: ReplicaRefusing
        expr: ledgerline_lag_seconds > 1 and on () max(ledgerline_writable == 1 or ledgerline_region_leads) == 1
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is more than 1 s behind, and refuses reads" }

      - alert: MetadataUnreachable
        expr: ledgerline_metadata_reachable == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not reach the metadata store, so it can neither take over nor repair" }

      - alert: MetadataMemberMissing
        expr: max(ledgerline_metadata_members_missing) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "A member of etcd does not answer, and the next loss may end failover" }

      - alert: MetadataFilling
        expr: ledgerline_metadata_uncompacted == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Nobody compacts etcd, and once it is full there is no failover" }

      - alert: ConnectionsFull
        expr: ledgerline_connections >= ledgerline_connection_limit
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} refuses new clients, as all its connections are in use" }

      - alert: CertificateExpiring
        expr: min(ledgerline_certificate_remaining_seconds) < 7 * 86400
        labels: { severity: page }
        annotations: { summary: "In {{ $value | humanizeDuration }} a certificate expires, and new connections fail" }

      - alert: CertificateExpiring
        expr: min(ledgerline_certificate_remaining_seconds) < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A certificate expires in {{ $value | humanizeDuration }}" }

      - alert: CertificateRefused
        expr: sum(ledgerline_certificate_refused) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} nodes cannot use the certificates on their disks, and may not restart" }

      - alert: NodeDown
        # A node that waits to be adopted serves its metrics, and nothing else.
        expr: count by (zone) (up{job="ledgerline"} == 0 or ledgerline_starting == 1)
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} nodes of zone {{ $labels.zone }} do not answer" }

      - alert: CopyMissing
        # For a node that Prometheus reaches and the writer does not, or whose disk does not count.
        expr: >
          sum(ledgerline_groups{copies="5"}) > 0
          unless on () (up{job="ledgerline"} == 0 or ledgerline_starting == 1 or ledgerline_repair_newcomers > 0)
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} groups lack a copy, and none is being made" }

      - alert: SlowVoters
        # The writer moves such seats within seconds, unless it has no prompt node to move them to, or much to copy.
        expr: sum by (part) (ledgerline_voters_delaying_commits) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Commits wait for {{ $value }} storage nodes with a slow {{ $labels.part }}" }

      - alert: StatementPanicked
        expr: increase(ledgerline_statement_panics_total[15m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A statement on {{ $labels.instance }} ran into a bug" }
