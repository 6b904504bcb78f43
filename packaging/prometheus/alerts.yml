# Alert rules for Hustings. Name this file under rule_files in prometheus.yml, and scrape each
# of your nodes' --metrics-listen address in a job named hustings. One replica's metrics also
# cover every other party's nodes. docs/runbook.md says what to do about each alert.
groups:
  - name: hustings
    rules:
      - alert: MembersCannotVote
        # A replica that is restarting says 0 while the others say 1.
        expr: max by (job) (hustings_board_can_vote) == 0 and max by (job) (hustings_phase) >= 3 and max by (job) (hustings_phase) <= 4
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No member can vote. 'hustings status' says which nodes are missing.

      - alert: BoardHasLostData
        expr: hustings_board_loss > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The replica at {{ $labels.instance }} lacks entries that no other supplies, or the board has forked. Its /healthz says what to do.

      - alert: PollDoesNotOpen
        # A replica that restarts beside too few others may not know that the officer has approved, so every phase before the poll counts.
        expr: max by (job) (hustings_phase) < 3 and max by (job) (hustings_opening_timestamp_seconds) < time()
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The opening time has passed, and the poll is not open. 'hustings status' says whom it is waiting for.

      - alert: OwnNodeDown
        expr: up{job="hustings"} == 0 or (hustings_healthy == 0 unless on (job) max by (job) (hustings_phase) == 6)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node at {{ $labels.instance }} is down, or cannot work. Its /healthz and its log say why.

      - alert: PartyDown
        expr: max by (party) (hustings_board_party_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.party }} is down. Call its operator."

      - alert: PageChanged
        expr: max by (address) (hustings_board_page_changed) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.address }} has served another voting page than the manifest names. Have it stopped, and tell the officer."

      - alert: DiskWillFill
        expr: >
          hustings_disk_free_bytes < 0.05 * hustings_disk_size_bytes
          or hustings_disk_free_bytes and predict_linear(hustings_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of the node at {{ $labels.instance }} is nearly full, or will be within six hours.

      - alert: OwnCertificateExpires
        expr: hustings_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} has no certificate, or one that expires within a week.

      - alert: PartyCertificateExpires
        expr: max by (party) (hustings_board_party_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.party }} has a bad certificate, or one that expires within a week and before the close."

      - alert: CountStopped
        expr: >
          max by (job) (hustings_phase) == 5 and max by (job) (hustings_phase offset 15m) == 5
          unless max by (job) (changes(hustings_board_applied_entries[15m])) > 0
          unless max by (job) (changes(hustings_mixer_progress[15m])) > 0
          unless max by (job) (max_over_time(hustings_board_count_rests[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The count has not moved for 15 minutes. 'hustings status' says whom it is waiting for.

      # The rest are for a group's standing server, which also gives OwnNodeDown, DiskWillFill and OwnCertificateExpires.
      - alert: CalledPollIsDown
        expr: hustings_call_cannot_vote == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No member can vote in {{ $labels.call }}. 'hustings status' at its board's URL says which nodes are missing.

      - alert: CalledPollDoesNotOpen
        expr: max by (call) (hustings_call_phase) < 3 and max by (call) (hustings_call_opening_timestamp_seconds) < time()
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The opening time of {{ $labels.call }} has passed, and its poll is not open.
