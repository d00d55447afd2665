# Alert rules for a Lindqvist node that is scraped with job_name "lindqvist". Each description names
# the section of runbook.md that applies.
groups:
  - name: lindqvist
    rules:
      - alert: LindqvistNodeDown
        expr: up{job="lindqvist"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer.
          description: See "A node that stops or is behind".
      - alert: LindqvistFinalityStalled
        expr: lindqvist_checkpoint_age_seconds > 30
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node's last checkpoint is more than 30 s old, so it refuses transfers.
          description: Run "lindqvist status". See "A stalled committee".
      - alert: LindqvistNodeNotReady
        expr: lindqvist_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The node has not been ready for 5 minutes.
          description: See "A node that stops or is behind".
      - alert: LindqvistKeyUsedElsewhere
        expr: lindqvist_unlogged_own_votes_total > 0
        labels: {severity: critical}
        annotations:
          summary: A vote has this node's key but is not in its log.
          description: A second process has the key, or the disk was rolled back. See "A compromised key".
      - alert: LindqvistDiskFull
        expr: lindqvist_disk_available_bytes < 5 * 2^30 or predict_linear(lindqvist_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The data directory's disk has under 5 GiB free, or fills within 6 hours.
          description: See "A node that stops or is behind".
      - alert: LindqvistHistoryGap
        expr: lindqvist_state_member_gap_entries > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node lacks some of its member's entries, so statements and events are incomplete.
          description: See "A gap in the history".
      - alert: LindqvistArchiveAtRisk
        expr: lindqvist_archive_unconfirmed_entries > 0 or lindqvist_archive_unavailable_entries > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Fewer than two thirds of their keepers hold some of the ledger's entries.
          description: See "The archive is at risk".
      - alert: LindqvistFinalitySlow
        expr: histogram_quantile(0.99, rate(lindqvist_checkpoint_delay_seconds_bucket[5m])) > 8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One checkpoint in 100 takes more than 8 s.
          description: See "A stalled committee".
      - alert: LindqvistQuorumAtRisk
        expr: lindqvist_tolerated_signer_failures < 0.1 * lindqvist_quorum
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The signers that vote without lag exceed the quorum by less than a tenth.
          description: Postpone maintenance. See "A stalled committee".
      - alert: LindqvistGovernanceAtRisk
        expr: lindqvist_governance_tolerated_member_losses < 0.1 * lindqvist_governance_required_votes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The reachable members exceed the votes that a proposal needs by less than a tenth.
          description: Suspend the members that are lost. See "Lost members".
      - alert: LindqvistProposalLacksVote
        expr: lindqvist_governance_unvoted_proposals > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An open proposal lacks this member's vote.
          description: Run "lindqvist status", which names it. Review it, and vote or silence this alert until it expires.
      - alert: LindqvistSignerNotVoting
        expr: lindqvist_is_voting == 0 and lindqvist_is_signer == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This signer does not vote.
          description: Run "lindqvist status". See "A lost disk".
      - alert: LindqvistEquivocation
        expr: lindqvist_equivocators > 0
        labels: {severity: warning}
        annotations:
          summary: A member signed conflicting blocks or votes.
          description: Run "lindqvist status" for the evidence. See "A compromised key".
      - alert: LindqvistClockOffset
        expr: abs(lindqvist_clock_offset_seconds) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node's clock is more than 200 ms from its peers' clocks.
          description: See "A node that stops or is behind".
      - alert: LindqvistCertificateExpires
        expr: lindqvist_api_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The API certificate expires within 7 days.
          description: Replace its two files. The node loads them without a restart.
      - alert: LindqvistPaymentSignerUnavailable
        expr: max_over_time(lindqvist_external_signer_unavailable[1m]) == 1
        labels: {severity: critical}
        annotations:
          summary: The node refuses payments, because the signer of its payment key is slow, absent or wrong.
          description: Run "lindqvist status", which names the cause, and "systemctl status lindqvist-signer".
      - alert: LindqvistLogRecordsDropped
        expr: increase(lindqvist_log_dropped_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node drops log records.
          description: Restart the process that reads its standard error.
      - alert: LindqvistDiskSlow
        expr: histogram_quantile(0.99, rate(lindqvist_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One fsync in 100 takes more than 250 ms.
          description: See "A node that stops or is behind".
      - alert: LindqvistOverloaded
        expr: rate(lindqvist_outbox_refused_operations_total[5m]) > 0 or rate(lindqvist_producer_queue_overflow_batches_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node refuses transfers, or its producer queue overflows.
          description: See "A node that stops or is behind".
      - alert: LindqvistTransfersExpire
        # The second condition covers expiries before the first scrape after an outage.
        expr: >-
          increase(lindqvist_outbox_expired_operations_total[10m]) > 0
          or (lindqvist_outbox_expired_operations_total > 0 unless lindqvist_outbox_expired_operations_total offset 10m)
        labels: {severity: warning}
        annotations:
          summary: Accepted transfers expired.
          description: They moved no money and can be sent again. See "A stalled committee".
      - alert: LindqvistUnpositionedBytes
        expr: rate(lindqvist_unpositioned_bytes_total[5m]) > 100000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Producer {{ $labels.producer }} fills its blocks with operations that take no position.
          description: Every node stores them. Contact the member, or vote to remove its producer role.
  - name: lindqvist-payments
    interval: 15s
    rules:
      - alert: LindqvistTransfersRejected
        expr: >-
          increase(lindqvist_transfer_outcomes_total{status="rejected"}[1m]) >= 3
          > ignoring (status, reason) group_left 0.1 * sum without (status, reason) (increase(lindqvist_transfer_outcomes_total{status!="reserved"}[1m]))
          or increase(lindqvist_transfer_outcomes_total{status="rejected"}[90s])
          > ignoring (status, reason) group_left 0.5 * sum without (status, reason) (increase(lindqvist_transfer_outcomes_total{status!="reserved"}[90s]))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The ledger rejects more than a tenth of the transfers with reason {{ $labels.reason }}.
          description: See "Failing payments".
      - alert: LindqvistKeyNotAuthorized
        expr: increase(lindqvist_api_problems_total{code="key_not_authorized"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The node refuses transfers because their payment key has no authority.
          description: See "Failing payments".
      - alert: LindqvistTokenRefused
        # Extrapolation makes one response count as slightly more than 1.
        expr: increase(lindqvist_api_responses_total{status="401"}[15m]) > 1.5 and increase(lindqvist_api_responses_total{status="401"}[90s]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A client keeps sending an API token that the node does not accept.
          description: See "Failing payments".
      - alert: LindqvistRequestsFail
        expr: >-
          increase(lindqvist_api_responses_total{status!~"2xx|401|404|409"}[1m]) >= 3
          > ignoring (status) group_left 0.1 * sum without (status) (increase(lindqvist_api_responses_total[1m]))
          or (increase(lindqvist_api_responses_total{status!~"2xx|401|404|409|503"}[5m]) > 1.5
          unless ignoring (status, reason) increase(lindqvist_transfer_outcomes_total[5m]) > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: More than a tenth of the API requests get HTTP status {{ $labels.status }}, or several do while no transfer is accepted.
          description: See "Failing payments".
      - alert: LindqvistInvalidTransfers
        expr: >-
          increase(lindqvist_api_problems_total{code=~"invalid_field|invalid_signature|malformed_request|id_conflict"}[1m]) >= 10
          or (increase(lindqvist_api_problems_total{code=~"invalid_field|invalid_signature|malformed_request|id_conflict"}[5m]) > 1.5
          unless ignoring (code, status, reason) increase(lindqvist_transfer_outcomes_total[5m]) > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node keeps refusing requests or bulk items with code {{ $labels.code }}.
          description: See "Failing payments".
      - alert: LindqvistTransferPending
        expr: lindqvist_oldest_pending_transfer_seconds > 30
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: An accepted transfer has had no outcome for 30 s.
          description: See "Failing payments".
      - alert: LindqvistTransfersSlow
        expr: histogram_quantile(0.99, rate(lindqvist_transfer_finality_seconds_bucket[2m])) > 8
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: One transfer in 100 takes more than 8 s.
          description: See "Failing payments".
      - alert: LindqvistLowBalance
        expr: lindqvist_low_balance_accounts > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A frequently debited account is nearly empty.
          description: Run "lindqvist status" for its name. See "Failing payments".
      - alert: LindqvistNodeRestarts
        expr: changes(process_start_time_seconds{job="lindqvist"}[15m]) >= 2
        labels: {severity: critical}
        annotations:
          summary: The node restarted at least twice in 15 minutes.
          description: See "A node that stops or is behind".
      - alert: LindqvistStatusWarning
        expr: lindqvist_status_warnings > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node's status has a warning.
          description: Run "lindqvist status", which says what to repair.
