# `page`: riders are harmed, or soon may be. `ticket`: it can wait for working hours. alerts.test.yml tests each rule.
groups:
  - name: ridgeline-riders
    rules:
      # A shard that makes blocks has a quorum, even if some of its seats have gone to standbys that are not scraped.
      # A standby has no shard.
      - alert: ShardHasNoQuorum
        expr: >-
          sum by (shard) (ridgeline_standing{standing="active", shard!="gov", shard!=""}) < 5
          unless abs(quantile by (shard) (0.5, ridgeline_final_time_seconds - timestamp(ridgeline_final_time_seconds))) < 5
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has fewer than five validators that take part"
          runbook: docs/runbooks.md#a-shard-has-no-quorum
      - alert: MusterWaits
        expr: >-
          count by (shard, peer) (ridgeline_muster_waits_for == 1)
          and on (shard) sum by (shard) (ridgeline_standing{standing="active"}) < 5
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            Shard {{ $labels.shard }} waits for seat {{ $labels.peer }}, or for `ridgeline admin short-muster`.
            {{ $value }} of its validators say so, and two may lie
          runbook: docs/runbooks.md#a-shard-waits-after-a-reboot
      # Three, since two may lie.
      - alert: ShardRolledBack
        expr: sum by (shard) (ridgeline_rolled_back) >= 3
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The disks of shard {{ $labels.shard }} lack blocks that others have seen"
          runbook: docs/runbooks.md#a-shard-is-rolled-back
      # This also tells of a shard whose processes are all gone, or all run and cannot reach each other.
      - alert: ShardStalled
        expr: max by (of) (ridgeline_governance_stalled) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.of }} finalizes nothing"
          runbook: docs/runbooks.md#a-shard-has-no-quorum
      # The median, so that two liars can neither raise nor hide it. A block that is dated ahead may stop the blocks
      # altogether. One that is old, with none after it, only shows a stall.
      - alert: ShardHasWrongTime
        expr: >-
          quantile by (shard) (0.5, ridgeline_final_time_seconds - timestamp(ridgeline_final_time_seconds)) > 20
          or quantile by (shard) (0.5, timestamp(ridgeline_final_time_seconds) - ridgeline_final_time_seconds) > 20
          unless quantile by (shard) (0.5, changes(ridgeline_final_time_seconds[20s])) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The newest block of shard {{ $labels.shard }} is not dated now"
          runbook: docs/runbooks.md#a-shard-has-the-wrong-time
      - alert: ShardRefusesTransfers
        expr: sum by (shard) (ridgeline_refusing_transfers) >= 5
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} refuses fresh transfers"
          runbook: docs/runbooks.md#a-shard-refuses-transfers
      - alert: ShardSlow
        expr: max by (of) (ridgeline_governance_slow) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.of }} is slow"
          runbook: docs/runbooks.md#a-shard-is-slow
      - alert: ShardOverloaded
        expr: max by (of) (ridgeline_governance_overloaded) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.of }} is overloaded"
          runbook: docs/runbooks.md#a-shard-is-overloaded
      - alert: LeadersKeepChanging
        expr: max by (shard) (increase(ridgeline_view_changes_total[5m])) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader"
          runbook: docs/runbooks.md#a-shard-is-slow
      - alert: FaresSlow
        expr: >-
          1 - sum(rate(ridgeline_gateway_wait_seconds_bucket{le="0.5"}[2m]))
          / sum(rate(ridgeline_gateway_wait_seconds_count[2m])) > 0.01
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "More than one fare in a hundred takes over 500 ms"
          runbook: docs/runbooks.md#fares-are-slow-or-unknown
      - alert: FaresUnknown
        expr: >-
          sum(rate(ridgeline_gateway_transfers_total{outcome="unknown"}[2m]))
          / sum(rate(ridgeline_gateway_transfers_total[2m])) > 0.001
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "More than one fare in a thousand ends as unknown"
          runbook: docs/runbooks.md#fares-are-slow-or-unknown
      - alert: GatewayDown
        expr: up{job="ridgeline-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer"
          runbook: docs/runbooks.md#a-gateway-is-down
      - alert: GatewayFull
        expr: rate(ridgeline_gateway_evictions_total{of="device"}[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The gateway {{ $labels.instance }} is full, and closes idle gates"
          runbook: docs/runbooks.md#a-gateway-is-full
      - alert: HandshakesShed
        expr: rate(ridgeline_gateway_handshakes_total{outcome="shed"}[2m]) > 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The gateway {{ $labels.instance }} gets more TLS handshakes than it can sign"
          runbook: docs/runbooks.md#a-gateway-is-full
      - alert: AccessKeyFull
        expr: ridgeline_gateway_refused_links > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Validators refuse the gateway {{ $labels.instance }}, since its access key has too many connections"
          runbook: docs/runbooks.md#an-access-key-has-too-many-connections
      - alert: CertificateExpires
        expr: ridgeline_gateway_certificate_expiry_seconds - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of the gateway {{ $labels.instance }} expires within a week"
          runbook: docs/runbooks.md#a-certificate-is-not-renewed
      - alert: TokensUnreadable
        expr: ridgeline_gateway_tokens_unreadable == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot read its tokens or issuers, so removed ones still work there"
          runbook: docs/runbooks.md#a-gateway-cannot-read-its-tokens
      - alert: RevocationsStale
        expr: ridgeline_gateway_revocations_age_seconds > 60
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot refresh an issuer's revocation list"
          runbook: docs/runbooks.md#revocations-are-stale
      - alert: RevocationsExpire
        expr: min by (issuer) (ridgeline_gateway_revocations_expiry_seconds) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The revocation list of the issuer {{ $labels.issuer }} expires within two weeks"
          runbook: docs/runbooks.md#a-revocation-list-expires
      - alert: RevocationsAboutToExpire
        expr: min by (issuer) (ridgeline_gateway_revocations_expiry_seconds) - time() < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: "Gateways will refuse all devices of the issuer {{ $labels.issuer }} within two days"
          runbook: docs/runbooks.md#a-revocation-list-expires
      - alert: RefundServiceDown
        expr: up{job="ridgeline-refund-service"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The refund service {{ $labels.instance }} does not answer"
          runbook: docs/runbooks.md#refunds-are-not-made
      - alert: RefundsStuck
        expr: increase(ridgeline_refund_service_reports_total{outcome="stuck"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The refund service {{ $labels.instance }} cannot refund some fares that had no ride"
          runbook: docs/runbooks.md#refunds-are-not-made

  - name: ridgeline-validators
    rules:
      - alert: ValidatorDown
        expr: up{job="ridgeline-validator"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The validator {{ $labels.instance }} does not answer"
          runbook: docs/runbooks.md#a-validator-is-down
      # A fast certificate shows that all seven take part, even if two of them are not scraped.
      # One that is cut off from its peers stays `active`, and its last block grows old, as its /ready says.
      - alert: ShardOneFailureFromStopping
        expr: >-
          sum by (shard) (ridgeline_standing{standing="active"}
          unless on (instance) timestamp(ridgeline_final_time_seconds) - ridgeline_final_time_seconds > 10) == 5
          unless quantile by (shard) (0.5, rate(ridgeline_certificates_total{kind="fast"}[30s])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has only five validators that take part"
          runbook: docs/runbooks.md#a-validator-is-down
      - alert: FastPathLost
        expr: >-
          sum by (shard) (rate(ridgeline_certificates_total{kind="fast"}[5m]))
          / sum by (shard) (rate(ridgeline_certificates_total[5m])) < 0.1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.shard }} needs two rounds for nearly every block"
          runbook: docs/runbooks.md#a-validator-is-down
      - alert: ValidatorNotBack
        expr: sum by (instance) (ridgeline_standing{standing=~"asking|catching-up|recovering|in-doubt"}) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The validator {{ $labels.instance }} runs, and does not take part"
          runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full
      - alert: DiskFull
        expr: max by (instance) (ridgeline_disk_low) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The validator {{ $labels.instance }} refuses transfers for lack of space"
          runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full
      - alert: DiskFilling
        expr: min by (instance) (predict_linear(ridgeline_disk_free_bytes[30m], 4 * 3600)) < 2 ^ 30
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours"
          runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full
      - alert: SnapshotsFailing
        expr: sum by (instance) (increase(ridgeline_failed_snapshots_total[15m])) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The validator {{ $labels.instance }} cannot save snapshots, so its log grows"
          runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full
      - alert: ValidatorLied
        expr: max by (shard) (increase(ridgeline_liars_caught_total[1h])) > 0
        labels: { severity: page }
        annotations:
          summary: "A validator of shard {{ $labels.shard }} has signed two blocks, or proposed a forgery"
          runbook: docs/runbooks.md#a-validator-lies-or-its-key-is-stolen
      # X4: transfers to a shard are refused once 524,288 wait for it.
      - alert: BacklogHigh
        expr: max by (shard) (ridgeline_backlog_entries) > 250000
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Credits pile up in shard {{ $labels.shard }}, since another does not take them"
          runbook: docs/runbooks.md#a-shard-has-no-quorum

  - name: ridgeline-governance
    rules:
      - alert: GovernanceDown
        expr: >-
          (time() - max(ridgeline_final_time_seconds{shard="gov"}) > 30)
          or on () absent(ridgeline_governance_paused)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Governance finalizes nothing"
          runbook: docs/runbooks.md#governance-is-down
      - alert: GovernancePaused
        expr: max(ridgeline_governance_paused) == 1
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "Governance is still paused, and replaces nobody"
          runbook: docs/runbooks.md#governance-does-the-wrong-thing
      - alert: OrderStuck
        expr: max(ridgeline_governance_oldest_order_seconds) > 900
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "An order has been pending for a quarter of an hour"
          runbook: docs/runbooks.md#an-order-is-stuck
      - alert: SiteCrowded
        expr: max by (of) (ridgeline_governance_seats_in_a_site) > 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.of }} would stop with the loss of one site"
          runbook: docs/runbooks.md#a-site-has-three-seats-of-a-shard
      - alert: FewStandbys
        expr: max(ridgeline_governance_spare_standbys) < 4
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Fewer standbys are spare than a rescue may need"
          runbook: docs/runbooks.md#no-standby-is-left

  - name: ridgeline-archives
    rules:
      - alert: ArchiveDown
        expr: up{job="ridgeline-archive"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The archive {{ $labels.instance }} does not answer"
          runbook: docs/runbooks.md#an-archive-is-behind
      - alert: ArchiveBehind
        expr: max by (instance) (ridgeline_archive_kept_lag_seconds) > 60 or max by (instance) (ridgeline_archive_stored_lag_seconds) > 120
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The archive {{ $labels.instance }} is behind, and validators keep their logs for it"
          runbook: docs/runbooks.md#an-archive-is-behind
      - alert: HistoryBehind
        expr: max by (instance) (ridgeline_archive_lag_seconds) > 60 or max by (instance) (ridgeline_archive_index_down) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The index of the archive {{ $labels.instance }} is behind or down, so new fares cannot be found"
          runbook: docs/runbooks.md#an-archive-is-behind
      - alert: ArchiveNotApart
        expr: ridgeline_archive_not_apart > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The archive {{ $labels.instance }} is not known to be a separate copy, so validators keep every block"
          runbook: docs/runbooks.md#archives-are-not-apart
      - alert: HistoryFileDamaged
        expr: ridgeline_archive_damaged_files > 0
        labels: { severity: page }
        annotations:
          summary: "The archive {{ $labels.instance }} has history files that are damaged or missing"
          runbook: docs/runbooks.md#a-history-file-is-damaged
      - alert: HistoryNotDeleted
        expr: ridgeline_archive_not_deleting > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The archive {{ $labels.instance }} keeps history that is due to be deleted"
          runbook: docs/runbooks.md#old-history-is-not-deleted
      - alert: TooFewArchives
        expr: max(ridgeline_missing_archives) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Fewer than two archives are listed, so validators keep every block, and their disks will fill"
          runbook: docs/runbooks.md#too-few-archives-are-listed
