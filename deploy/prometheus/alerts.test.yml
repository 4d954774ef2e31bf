# For `promtool test rules`. Each alert is silent at first, and then fires. The series have a value a minute.
rule_files: [alerts.yml, "*-pods.yml"]
tests:
  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-1"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-2"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-3"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-4"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: ShardHasNoQuorum, eval_time: 9m }
      - alertname: ShardHasNoQuorum
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 has fewer than five validators that take part
              runbook: docs/runbooks.md#a-shard-has-no-quorum

  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", instance="standby-0"}', values: 0x60 }
    alert_rule_test:
      - { alertname: ShardHasNoQuorum, eval_time: 12m }

  # Shard 0 stalls after five minutes. Shard 1 goes on, by clocks that are set back by a minute.
  - interval: 5s
    input_series:
      - { series: 'ridgeline_final_time_seconds{shard="0", instance="0-0"}', values: 0+5x60 300x120 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-0"}', values: 0+5x60 245+5x120 }
    alert_rule_test:
      - { alertname: ShardHasWrongTime, eval_time: 4m }
      - alertname: ShardHasWrongTime
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: The newest block of shard 1 is not dated now
              runbook: docs/runbooks.md#a-shard-has-the-wrong-time

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-refund-service", instance="refunds"}', values: 1x9 0x50 }
      - { series: 'ridgeline_refund_service_reports_total{outcome="stuck", instance="refunds"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: RefundServiceDown, eval_time: 9m }
      - { alertname: RefundsStuck, eval_time: 9m }
      - alertname: RefundServiceDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, job: ridgeline-refund-service, instance: refunds }
            exp_annotations:
              summary: The refund service refunds does not answer
              runbook: docs/runbooks.md#refunds-are-not-made
      - alertname: RefundsStuck
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, outcome: stuck, instance: refunds }
            exp_annotations:
              summary: The refund service refunds cannot refund some fares that had no ride
              runbook: docs/runbooks.md#refunds-are-not-made

  # Standbys that nobody scrapes have taken most seats. It pages only once the blocks stop.
  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-0"}', values: 0+60x9 540x50 }
    alert_rule_test:
      - { alertname: ShardHasNoQuorum, eval_time: 9m }
      - alertname: ShardHasNoQuorum
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 has fewer than five validators that take part
              runbook: docs/runbooks.md#a-shard-has-no-quorum

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_stalled{shard="gov", of="0"}', values: 0x60 }
      - { series: 'ridgeline_governance_stalled{shard="gov", of="1"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ShardStalled, eval_time: 9m }
      - alertname: ShardStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, of: "1" }
            exp_annotations:
              summary: Shard 1 finalizes nothing
              runbook: docs/runbooks.md#a-shard-has-no-quorum

  - interval: 1m
    input_series:
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-0"}', values: 31536000x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-1"}', values: 0+60x9 31536600+60x50 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-2"}', values: 0+60x60 }
    alert_rule_test:
      - { alertname: ShardHasWrongTime, eval_time: 9m }
      - alertname: ShardHasWrongTime
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: The newest block of shard 1 is not dated now
              runbook: docs/runbooks.md#a-shard-has-the-wrong-time

  - interval: 1m
    input_series:
      - { series: 'ridgeline_refusing_transfers{shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_refusing_transfers{shard="1", instance="1-1"}', values: 1x60 }
      - { series: 'ridgeline_refusing_transfers{shard="1", instance="1-2"}', values: 1x60 }
      - { series: 'ridgeline_refusing_transfers{shard="1", instance="1-3"}', values: 1x60 }
      - { series: 'ridgeline_refusing_transfers{shard="1", instance="1-4"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ShardRefusesTransfers, eval_time: 9m }
      - alertname: ShardRefusesTransfers
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 refuses fresh transfers
              runbook: docs/runbooks.md#a-shard-refuses-transfers

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_slow{shard="gov", of="0"}', values: 0x60 }
      - { series: 'ridgeline_governance_slow{shard="gov", of="1"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ShardSlow, eval_time: 9m }
      - alertname: ShardSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, of: "1" }
            exp_annotations:
              summary: Shard 1 is slow
              runbook: docs/runbooks.md#a-shard-is-slow

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_overloaded{shard="gov", of="0"}', values: 0x60 }
      - { series: 'ridgeline_governance_overloaded{shard="gov", of="1"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ShardOverloaded, eval_time: 9m }
      - alertname: ShardOverloaded
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, of: "1" }
            exp_annotations:
              summary: Shard 1 is overloaded
              runbook: docs/runbooks.md#a-shard-is-overloaded

  - interval: 1m
    input_series:
      - { series: 'ridgeline_view_changes_total{shard="1"}', values: 0+1x9 14+5x20 }
    alert_rule_test:
      - { alertname: LeadersKeepChanging, eval_time: 9m }
      - alertname: LeadersKeepChanging
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 keeps changing its leader
              runbook: docs/runbooks.md#a-shard-is-slow

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_wait_seconds_count', values: 0+1000x30 }
      - { series: 'ridgeline_gateway_wait_seconds_bucket{le="0.5"}', values: 0+995x9 9905+950x20 }
    alert_rule_test:
      - { alertname: FaresSlow, eval_time: 9m }
      - alertname: FaresSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: More than one fare in a hundred takes over 500 ms
              runbook: docs/runbooks.md#fares-are-slow-or-unknown

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_transfers_total{outcome="paid"}', values: 0+10000x30 }
      - { series: 'ridgeline_gateway_transfers_total{outcome="unknown"}', values: 0+5x9 95+50x20 }
    alert_rule_test:
      - { alertname: FaresUnknown, eval_time: 9m }
      - alertname: FaresUnknown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: More than one fare in a thousand ends as unknown
              runbook: docs/runbooks.md#fares-are-slow-or-unknown

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-gateway", instance="a"}', values: 1x60 }
      - { series: 'up{job="ridgeline-gateway", instance="b"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: GatewayDown, eval_time: 10m }
      - alertname: GatewayDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, job: "ridgeline-gateway", instance: "b" }
            exp_annotations:
              summary: The gateway b does not answer
              runbook: docs/runbooks.md#a-gateway-is-down

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-validator", instance="a"}', values: 1x60 }
      - { series: 'up{job="ridgeline-validator", instance="b"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: ValidatorDown, eval_time: 11m }
      - alertname: ValidatorDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: ticket, job: "ridgeline-validator", instance: "b" }
            exp_annotations:
              summary: The validator b does not answer
              runbook: docs/runbooks.md#a-validator-is-down

  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-1"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-2"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-3"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-4"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-5"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: ShardOneFailureFromStopping, eval_time: 9m }
      - alertname: ShardOneFailureFromStopping
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 has only five validators that take part
              runbook: docs/runbooks.md#a-validator-is-down

  # Two are cut off from their peers, and not from Prometheus.
  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-1"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-2"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-3"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-4"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-5"}', values: 1x60 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-6"}', values: 1x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-0"}', values: 0+60x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-1"}', values: 0+60x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-2"}', values: 0+60x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-3"}', values: 0+60x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-4"}', values: 0+60x60 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-5"}', values: 0+60x9 540x50 }
      - { series: 'ridgeline_final_time_seconds{shard="1", instance="1-6"}', values: 0+60x9 540x50 }
    alert_rule_test:
      - { alertname: ShardOneFailureFromStopping, eval_time: 9m }
      - alertname: ShardOneFailureFromStopping
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 has only five validators that take part
              runbook: docs/runbooks.md#a-validator-is-down

  # Standbys that nobody scrapes have taken two seats. It pages only once all seven no longer sign.
  - interval: 5s
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 1x200 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-1"}', values: 1x200 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-2"}', values: 1x200 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-3"}', values: 1x200 }
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-4"}', values: 1x200 }
      - { series: 'ridgeline_certificates_total{shard="1", kind="fast"}', values: 0+5x119 600x80 }
    alert_rule_test:
      - { alertname: ShardOneFailureFromStopping, eval_time: 9m }
      - alertname: ShardOneFailureFromStopping
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Shard 1 has only five validators that take part
              runbook: docs/runbooks.md#a-validator-is-down

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_seats_in_a_site{shard="gov", of="0"}', values: 2x60 }
      - { series: 'ridgeline_governance_seats_in_a_site{shard="gov", of="1"}', values: 2x14 3x50 }
    alert_rule_test:
      - { alertname: SiteCrowded, eval_time: 14m }
      - alertname: SiteCrowded
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, of: "1" }
            exp_annotations:
              summary: Shard 1 would stop with the loss of one site
              runbook: docs/runbooks.md#a-site-has-three-seats-of-a-shard

  - interval: 1m
    input_series:
      - { series: 'ridgeline_certificates_total{shard="1", kind="fast"}', values: 0+50x19 950x60 }
      - { series: 'ridgeline_certificates_total{shard="1", kind="commit"}', values: 0+50x80 }
    alert_rule_test:
      - { alertname: FastPathLost, eval_time: 30m }
      - alertname: FastPathLost
        eval_time: 45m
        exp_alerts:
          - exp_labels: { severity: ticket, shard: "1" }
            exp_annotations:
              summary: Shard 1 needs two rounds for nearly every block
              runbook: docs/runbooks.md#a-validator-is-down

  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="catching-up", instance="a"}', values: 0 1 1 0x60 }
      - { series: 'ridgeline_standing{standing="recovering", instance="b"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ValidatorNotBack, eval_time: 14m }
      - alertname: ValidatorNotBack
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "b" }
            exp_annotations:
              summary: The validator b runs, and does not take part
              runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_disk_low{instance="b"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: DiskFull, eval_time: 9m }
      - alertname: DiskFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, instance: "b" }
            exp_annotations:
              summary: The validator b refuses transfers for lack of space
              runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_disk_free_bytes{instance="a"}', values: 2e10x120 }
      - { series: 'ridgeline_disk_free_bytes{instance="b"}', values: 2e10x39 2e10-2e8x80 }
    alert_rule_test:
      - { alertname: DiskFilling, eval_time: 39m }
      - alertname: DiskFilling
        eval_time: 90m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "b" }
            exp_annotations:
              summary: The disk of b will be full within four hours
              runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_failed_snapshots_total{instance="b"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: SnapshotsFailing, eval_time: 9m }
      - alertname: SnapshotsFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "b" }
            exp_annotations:
              summary: The validator b cannot save snapshots, so its log grows
              runbook: docs/runbooks.md#a-disk-is-lost-damaged-or-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_liars_caught_total{shard="1"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ValidatorLied, eval_time: 9m }
      - alertname: ValidatorLied
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: A validator of shard 1 has signed two blocks, or proposed a forgery
              runbook: docs/runbooks.md#a-validator-lies-or-its-key-is-stolen

  - interval: 1m
    input_series:
      - { series: 'ridgeline_backlog_entries{shard="1"}', values: 900x9 300000x50 }
    alert_rule_test:
      - { alertname: BacklogHigh, eval_time: 9m }
      - alertname: BacklogHigh
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: Credits pile up in shard 1, since another does not take them
              runbook: docs/runbooks.md#a-shard-has-no-quorum

  - interval: 1m
    input_series:
      - { series: 'ridgeline_final_time_seconds{shard="gov"}', values: 0+60x9 540x50 }
      - { series: 'ridgeline_governance_paused', values: 0x60 }
    alert_rule_test:
      - { alertname: GovernanceDown, eval_time: 9m }
      - alertname: GovernanceDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Governance finalizes nothing
              runbook: docs/runbooks.md#governance-is-down

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_paused', values: 0x9 stale }
    alert_rule_test:
      - { alertname: GovernanceDown, eval_time: 9m }
      - alertname: GovernanceDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Governance finalizes nothing
              runbook: docs/runbooks.md#governance-is-down

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_paused', values: 0x9 1x150 }
    alert_rule_test:
      - { alertname: GovernancePaused, eval_time: 2h }
      - alertname: GovernancePaused
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Governance is still paused, and replaces nobody
              runbook: docs/runbooks.md#governance-does-the-wrong-thing

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_oldest_order_seconds', values: 0+60x60 }
    alert_rule_test:
      - { alertname: OrderStuck, eval_time: 15m }
      - alertname: OrderStuck
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: An order has been pending for a quarter of an hour
              runbook: docs/runbooks.md#an-order-is-stuck

  - interval: 1m
    input_series:
      - { series: 'ridgeline_governance_spare_standbys', values: 4x14 3x50 }
    alert_rule_test:
      - { alertname: FewStandbys, eval_time: 14m }
      - alertname: FewStandbys
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Fewer standbys are spare than a rescue may need
              runbook: docs/runbooks.md#no-standby-is-left

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-archive", instance="a"}', values: 1x60 }
      - { series: 'up{job="ridgeline-archive", instance="b"}', values: 1x9 0x50 }
    alert_rule_test:
      - { alertname: ArchiveDown, eval_time: 14m }
      - alertname: ArchiveDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, job: "ridgeline-archive", instance: "b" }
            exp_annotations:
              summary: The archive b does not answer
              runbook: docs/runbooks.md#an-archive-is-behind

  - interval: 1m
    input_series:
      - { series: 'ridgeline_archive_lag_seconds{instance="a", shard="1"}', values: 1x9 61+60x50 }
      - { series: 'ridgeline_archive_kept_lag_seconds{instance="b", shard="1"}', values: 1x9 61+60x50 }
      - { series: 'ridgeline_archive_stored_lag_seconds{instance="a"}', values: 60x60 }
      - { series: 'ridgeline_archive_stored_lag_seconds{instance="c"}', values: 30x9 121+60x50 }
    alert_rule_test:
      - { alertname: HistoryBehind, eval_time: 14m }
      - alertname: HistoryBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "a" }
            exp_annotations:
              summary: The index of the archive a is behind or down, so new fares cannot be found
              runbook: docs/runbooks.md#an-archive-is-behind
      - { alertname: ArchiveBehind, eval_time: 14m }
      - alertname: ArchiveBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "b" }
            exp_annotations:
              summary: The archive b is behind, and validators keep their logs for it
              runbook: docs/runbooks.md#an-archive-is-behind
          - exp_labels: { severity: ticket, instance: "c" }
            exp_annotations:
              summary: The archive c is behind, and validators keep their logs for it
              runbook: docs/runbooks.md#an-archive-is-behind

  - interval: 1m
    input_series:
      - { series: 'ridgeline_standing{standing="active", shard="1", instance="1-0"}', values: 0x60 }
      - { series: 'ridgeline_muster_waits_for{shard="1", instance="1-0", peer="5"}', values: 0x60 }
      - { series: 'ridgeline_muster_waits_for{shard="1", instance="1-0", peer="6"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: MusterWaits, eval_time: 9m }
      - alertname: MusterWaits
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1", peer: "6" }
            exp_annotations:
              summary: Shard 1 waits for seat 6, or for `ridgeline admin short-muster`. 1 of its validators say so, and two may lie
              runbook: docs/runbooks.md#a-shard-waits-after-a-reboot

  - interval: 1m
    input_series:
      - { series: 'ridgeline_missing_archives{shard="1", instance="1-0"}', values: 0x9 1x50 }
      - { series: 'ridgeline_missing_archives{shard="gov", instance="gov-0"}', values: 0x60 }
    alert_rule_test:
      - { alertname: TooFewArchives, eval_time: 14m }
      - alertname: TooFewArchives
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Fewer than two archives are listed, so validators keep every block, and their disks will fill
              runbook: docs/runbooks.md#too-few-archives-are-listed

  - interval: 1m
    input_series:
      - { series: 'ridgeline_archive_not_apart{instance="a"}', values: 0x9 1x50 }
      - { series: 'ridgeline_archive_damaged_files{instance="a"}', values: 0x9 2x50 }
      - { series: 'ridgeline_archive_not_deleting{instance="a"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: HistoryNotDeleted, eval_time: 24m }
      - alertname: HistoryNotDeleted
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "a" }
            exp_annotations:
              summary: The archive a keeps history that is due to be deleted
              runbook: docs/runbooks.md#old-history-is-not-deleted
      - { alertname: ArchiveNotApart, eval_time: 14m }
      - alertname: ArchiveNotApart
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page, instance: "a" }
            exp_annotations:
              summary: The archive a is not known to be a separate copy, so validators keep every block
              runbook: docs/runbooks.md#archives-are-not-apart
      - { alertname: HistoryFileDamaged, eval_time: 9m }
      - alertname: HistoryFileDamaged
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page, instance: "a" }
            exp_annotations:
              summary: The archive a has history files that are damaged or missing
              runbook: docs/runbooks.md#a-history-file-is-damaged

  - interval: 1m
    input_series:
      - { series: 'ridgeline_rolled_back{shard="1", instance="1-0"}', values: 1x60 }
      - { series: 'ridgeline_rolled_back{shard="1", instance="1-1"}', values: 1x60 }
      - { series: 'ridgeline_rolled_back{shard="1", instance="1-2"}', values: 0x9 1x50 }
    alert_rule_test:
      - { alertname: ShardRolledBack, eval_time: 9m }
      - alertname: ShardRolledBack
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, shard: "1" }
            exp_annotations:
              summary: The disks of shard 1 lack blocks that others have seen
              runbook: docs/runbooks.md#a-shard-is-rolled-back

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_revocations_age_seconds{instance="front"}', values: 14x9 74+60x9 }
    alert_rule_test:
      - { alertname: RevocationsStale, eval_time: 9m }
      - alertname: RevocationsStale
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page, instance: front }
            exp_annotations:
              summary: The gateway front cannot refresh an issuer's revocation list
              runbook: docs/runbooks.md#revocations-are-stale

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_revocations_expiry_seconds{instance="front", issuer="metro"}', values: 7776000x4 864000x4 86400x4 }
    alert_rule_test:
      - { alertname: RevocationsExpire, eval_time: 3m }
      - { alertname: RevocationsAboutToExpire, eval_time: 8m }
      - alertname: RevocationsExpire
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: ticket, issuer: metro }
            exp_annotations:
              summary: The revocation list of the issuer metro expires within two weeks
              runbook: docs/runbooks.md#a-revocation-list-expires
      - alertname: RevocationsAboutToExpire
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: page, issuer: metro }
            exp_annotations:
              summary: Gateways will refuse all devices of the issuer metro within two days
              runbook: docs/runbooks.md#a-revocation-list-expires

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-gateway", instance="a"}', values: 1x9 stale }
    alert_rule_test:
      - { alertname: NoGatewayPod, eval_time: 9m }
      - alertname: NoGatewayPod
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: page, job: "ridgeline-gateway" }
            exp_annotations:
              summary: No gateway has a pod
              runbook: docs/runbooks.md#a-gateway-is-down

  - interval: 1m
    input_series:
      - { series: 'up{job="ridgeline-archive", instance="a"}', values: 1x9 stale }
    alert_rule_test:
      - { alertname: NoArchivePod, eval_time: 9m }
      - alertname: NoArchivePod
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket, job: "ridgeline-archive" }
            exp_annotations:
              summary: No archive has a pod
              runbook: docs/runbooks.md#an-archive-is-behind

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_tokens_unreadable{instance="front"}', values: 0x9 1x9 }
    alert_rule_test:
      - { alertname: TokensUnreadable, eval_time: 9m }
      - alertname: TokensUnreadable
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, instance: front }
            exp_annotations:
              summary: The gateway front cannot read its tokens or issuers, so removed ones still work there
              runbook: docs/runbooks.md#a-gateway-cannot-read-its-tokens

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_evictions_total{instance="front",of="device"}', values: 0x9 600+600x30 }
    alert_rule_test:
      - { alertname: GatewayFull, eval_time: 9m }
      - alertname: GatewayFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: front, of: device }
            exp_annotations:
              summary: The gateway front is full, and closes idle gates
              runbook: docs/runbooks.md#a-gateway-is-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_handshakes_total{instance="front",outcome="shed"}', values: 0x9 600+600x30 }
    alert_rule_test:
      - { alertname: HandshakesShed, eval_time: 9m }
      - alertname: HandshakesShed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page, instance: front, outcome: shed }
            exp_annotations:
              summary: The gateway front gets more TLS handshakes than it can sign
              runbook: docs/runbooks.md#a-gateway-is-full

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_refused_links{instance="front"}', values: 0x9 7x9 }
    alert_rule_test:
      - { alertname: AccessKeyFull, eval_time: 9m }
      - alertname: AccessKeyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, instance: front }
            exp_annotations:
              summary: Validators refuse the gateway front, since its access key has too many connections
              runbook: docs/runbooks.md#an-access-key-has-too-many-connections

  - interval: 1m
    input_series:
      - { series: 'ridgeline_gateway_certificate_expiry_seconds{instance="front"}', values: 605400x19 }
    alert_rule_test:
      - { alertname: CertificateExpires, eval_time: 9m }
      - alertname: CertificateExpires
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: front }
            exp_annotations:
              summary: The certificate of the gateway front expires within a week
              runbook: docs/runbooks.md#a-certificate-is-not-renewed
