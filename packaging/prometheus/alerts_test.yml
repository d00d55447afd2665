# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy signer and a plain member raise no alert
    interval: 1m
    input_series:
      - {series: 'up{job="lindqvist", instance="signer"}', values: 1x30}
      - {series: 'lindqvist_checkpoint_age_seconds{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_disk_available_bytes{instance="signer"}', values: 1e12-3e8x30}
      - {series: 'lindqvist_is_signer{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_is_voting{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_tolerated_signer_failures{instance="signer"}', values: 1x30}
      - {series: 'lindqvist_quorum{instance="signer"}', values: 3x30}
      - {series: 'lindqvist_is_signer{instance="plain"}', values: 0x30}
      - {series: 'lindqvist_is_voting{instance="plain"}', values: 0x30}
      - {series: 'lindqvist_tolerated_signer_failures{instance="plain"}', values: 33x30}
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
      - {series: lindqvist_tolerated_signer_failures, values: -7+0x30}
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
  - name: the archive alerts until its keepers are back
    interval: 1m
    input_series:
      - {series: 'lindqvist_archive_unconfirmed_entries{instance="few"}', values: 500x40 0x10}
      - {series: 'lindqvist_archive_unconfirmed_entries{instance="none"}', values: 0x50}
      - {series: 'lindqvist_archive_unavailable_entries{instance="none"}', values: 500x40 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="LindqvistArchiveAtRisk"}', value: 2}]
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}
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
  - name: occasional rejections, one wrong token and one restart raise no alert
    interval: 15s
    input_series:
      - {series: 'lindqvist_transfer_outcomes_total{status="final"}', values: 0+100x60}
      - {series: 'lindqvist_transfer_outcomes_total{status="rejected", reason="AM04"}', values: 0+2x60}
      - {series: 'lindqvist_api_responses_total{status="2xx"}', values: 0+100x60}
      - {series: 'lindqvist_api_responses_total{status="401"}', values: 0x44 1x20}
      - {series: 'lindqvist_api_responses_total{status="404"}', values: 0+100x60}
      - {series: 'process_start_time_seconds{job="lindqvist"}', values: 0x40 600x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
  # Each of these incidents begins at 10m.
  - name: an empty account
    interval: 15s
    input_series:
      - {series: 'lindqvist_transfer_outcomes_total{status="final"}', values: 0+100x40 4000x20}
      - {series: 'lindqvist_transfer_outcomes_total{status="rejected", reason="AM04"}', values: 0x40 100+100x20}
      - {series: 'lindqvist_low_balance_accounts', values: 0x40 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistTransfersRejected"}', value: 1}
          - {labels: '{alertname="LindqvistLowBalance"}', value: 1}
  - name: a creditor that lets some transfers time out
    interval: 15s
    input_series:
      - {series: 'lindqvist_transfer_outcomes_total{status="reserved"}', values: 0+100x60}
      - {series: 'lindqvist_transfer_outcomes_total{status="final"}', values: 0+100x40 4085+85x20}
      - {series: 'lindqvist_transfer_outcomes_total{status="rejected", reason="AB05"}', values: 0x40 15+15x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistTransfersRejected"}', value: 1}
  - name: a revoked payment key
    interval: 15s
    input_series:
      - {series: 'lindqvist_api_responses_total{status="2xx"}', values: 0+100x40 4000x20}
      - {series: 'lindqvist_api_responses_total{status="403"}', values: 0x40 100+100x20}
      - {series: 'lindqvist_api_problems_total{code="key_not_authorized"}', values: 0x40 100+100x20}
      - {series: 'lindqvist_status_warnings', values: 0x40 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistKeyNotAuthorized"}', value: 1}
          - {labels: '{alertname="LindqvistRequestsFail"}', value: 1}
          - {labels: '{alertname="LindqvistStatusWarning"}', value: 1}
  - name: an outdated token in one of several clients
    interval: 15s
    input_series:
      - {series: 'lindqvist_api_responses_total{status="2xx"}', values: 0+10000x60}
      - {series: 'lindqvist_api_responses_total{status="401"}', values: 0x40 100+100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistTokenRefused"}', value: 1}
  - name: a crash every 37 s
    interval: 15s
    input_series:
      - {series: 'process_start_time_seconds{job="lindqvist"}', values: 0x40 601 601 stale 638 675 675 675 712}
      - {series: 'up{job="lindqvist"}', values: 1x42 0 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistNodeRestarts"}', value: 1}
  - name: invalid items in successful bulk requests
    interval: 15s
    input_series:
      - {series: 'lindqvist_api_problems_total{code="invalid_field"}', values: 0x40 100+100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistInvalidTransfers"}', value: 1}
  - name: slow and pending transfers
    interval: 15s
    input_series:
      - {series: 'lindqvist_oldest_pending_transfer_seconds', values: 0x40 15+15x20}
      - {series: 'lindqvist_transfer_finality_seconds_bucket{le="8"}', values: 0+100x40 4000x20}
      - {series: 'lindqvist_transfer_finality_seconds_bucket{le="15"}', values: 0+100x60}
      - {series: 'lindqvist_transfer_finality_seconds_bucket{le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LindqvistTransferPending"}', value: 1}
          - {labels: '{alertname="LindqvistTransfersSlow"}', value: 1}
  - name: an empty account and an outdated token at one payment per 30 s
    interval: 15s
    input_series:
      - {series: 'lindqvist_transfer_outcomes_total{status="final"}', values: 0+0.5x40 20x20}
      - {series: 'lindqvist_transfer_outcomes_total{status="rejected", reason="AM04"}', values: 0x40 1 1 2 2 3 3 4 4 5 5}
      - {series: 'lindqvist_api_responses_total{status="2xx"}', values: 0+2x60}
      - {series: 'lindqvist_api_responses_total{status="401"}', values: 0x40 1 1 2 2 3 3 4 4 5 5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistTransfersRejected"}', value: 1}
          - {labels: '{alertname="LindqvistTokenRefused"}', value: 1}
  - name: only refused requests at one per 30 s, and expiries before the first scrape
    interval: 15s
    input_series:
      - {series: 'lindqvist_transfer_outcomes_total{status="final"}', values: 20x60}
      - {series: 'lindqvist_api_responses_total{status="2xx"}', values: 0+100x60}
      - {series: 'lindqvist_api_responses_total{status="422"}', values: 0x40 1 1 2 2 3 3 4 4 5 5}
      - {series: 'lindqvist_api_problems_total{code="invalid_field"}', values: 0x40 1 1 2 2 3 3 4 4 5 5}
      - {series: lindqvist_outbox_expired_operations_total, values: _x44 7x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LindqvistRequestsFail"}', value: 1}
          - {labels: '{alertname="LindqvistInvalidTransfers"}', value: 1}
          - {labels: '{alertname="LindqvistTransfersExpire"}', value: 1}
  - name: lost members, and a proposal without this member's vote
    interval: 15s
    input_series:
      - {series: lindqvist_governance_required_votes, values: 267x80}
      - {series: lindqvist_governance_tolerated_member_losses, values: 27x40 26x40}
      - {series: lindqvist_governance_unvoted_proposals, values: 0x40 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="LindqvistGovernanceAtRisk"}', value: 1}
          - {labels: '{alertname="LindqvistProposalLacksVote"}', value: 1}
  - name: an external signer that fails intermittently
    interval: 15s
    input_series:
      - {series: lindqvist_external_signer_unavailable, values: 0x20 1 0 1 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="LindqvistPaymentSignerUnavailable"}', value: 1}
