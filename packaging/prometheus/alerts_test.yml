# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy signer and a plain member raise no alert
    interval: 1m
    input_series:
      - {series: 'up{job="lindqvist", instance="signer"}', values: 1x30}
      - {series: 'lindqvist_checkpoint_age_seconds{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_disk_available_bytes{instance="signer"}', values: 1e12-3e8x30}
      - {series: 'lindqvist_is_signer{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_is_voting{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_reachable_signers{instance="signer"}', values: 4x30}
      - {series: 'lindqvist_quorum{instance="signer"}', values: 3x30}
      - {series: 'lindqvist_is_signer{instance="plain"}', values: 0x30}
      - {series: 'lindqvist_is_voting{instance="plain"}', values: 0x30}
      - {series: 'lindqvist_reachable_signers{instance="plain"}', values: 20x30}
      - {series: 'lindqvist_quorum{instance="plain"}', values: 67x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  - name: a recovering signer with a wrong clock and a filling disk, during a stall
    interval: 1m
    input_series:
      - {series: lindqvist_checkpoint_age_seconds, values: 1+60x30}
      - {series: lindqvist_disk_available_bytes, values: 1e11-1e9x30}
      - {series: lindqvist_clock_offset_seconds, values: -2+0x30}
      - {series: lindqvist_is_signer, values: 1x30}
      - {series: lindqvist_is_voting, values: 0x30}
      - {series: lindqvist_reachable_signers, values: 60x30}
      - {series: lindqvist_quorum, values: 67x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LindqvistFinalityStalled"}', value: 1}
          - {labels: '{alertname="LindqvistDiskFull"}', value: 1}
          - {labels: '{alertname="LindqvistClockOffset"}', value: 1}
          - {labels: '{alertname="LindqvistSignerNotVoting"}', value: 1}
          - {labels: '{alertname="LindqvistQuorumAtRisk"}', value: 1}
  - name: a gap alerts until the backfill has closed it
    interval: 1m
    input_series:
      - {series: lindqvist_state_member_gap_entries, values: 2000-100x20 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="LindqvistHistoryGap"}', value: 1}]
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  - name: an expiring certificate and a blocked log reader
    interval: 1m
    input_series:
      - {series: 'lindqvist_api_certificate_expiry_timestamp_seconds{instance="expiring"}', values: 86400x30}
      - {series: 'lindqvist_api_certificate_expiry_timestamp_seconds{instance="renewed"}', values: 8640000x30}
      - {series: lindqvist_log_dropped_records_total, values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LindqvistCertificateExpires"}', value: 1}
          - {labels: '{alertname="LindqvistLogRecordsDropped"}', value: 1}
  - name: only sustained bytes without a position name their producer
    interval: 1m
    input_series:
      - {series: 'lindqvist_unpositioned_bytes_total{producer="honest"}', values: 0+600000x30}
      - {series: 'lindqvist_unpositioned_bytes_total{producer="byzantine"}', values: 0+60000000x30}
    promql_expr_test:
      - expr: count by (producer) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{producer="byzantine"}', value: 1}]
