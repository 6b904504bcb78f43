# For 'promtool test rules'. Each alert has a case in which it fires, and one in which it must not.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: an outage counts only during the poll, and only if no replica can serve
    interval: 1m
    input_series:
      - {series: 'hustings_phase{job="hustings", instance="a"}', values: 2 2 3 3 3 3 3 3 5 5}
      - {series: 'hustings_board_can_vote{job="hustings", instance="a"}', values: 0 0 0 0 0 0 1 1 0 0}
      - {series: 'hustings_board_can_vote{job="hustings", instance="b"}', values: 0 0 1 1 0 0 1 1 0 0}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, instance, party) (ALERTS{alertstate="firing"})', eval_time: 1m}
      - {expr: *firing, eval_time: 3m}
      - {expr: *firing, eval_time: 5m, exp_samples: [{labels: '{alertname="MembersCannotVote"}', value: 1}]}
      - {expr: *firing, eval_time: 7m}
      - {expr: *firing, eval_time: 9m}

  - name: entries that stay missing, and not those of a holder that restarts
    interval: 30s
    input_series:
      - {series: 'hustings_board_loss{job="hustings", instance="a"}', values: 0 1 0 0 2 2 2 2}
    promql_expr_test:
      - {expr: *firing, eval_time: 30s}
      - {expr: *firing, eval_time: 210s, exp_samples: [{labels: '{alertname="BoardHasLostData", instance="a"}', value: 1}]}

  - name: a poll that opens late
    interval: 1m
    input_series:
      - {series: 'hustings_phase{job="hustings", instance="a"}', values: 1 1 2 2 2 2 2 3 3}
      - {series: 'hustings_opening_timestamp_seconds{job="hustings", instance="a"}', values: 180+0x8}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="PollDoesNotOpen"}', value: 1}]}
      - {expr: *firing, eval_time: 8m}

  - name: a restart is no alarm, but a node that stays down is
    interval: 1m
    input_series:
      - {series: 'up{job="hustings", instance="a"}', values: 1 0 1 1 0 0 0 0}
      - {series: 'hustings_healthy{job="hustings", instance="b"}', values: 1 0 1 1 0 0 0 0}
      - {series: 'hustings_board_party_up{job="hustings", instance="c", party="mixer:3"}', values: 1 0 1 1 0 0 0 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="OwnNodeDown", instance="a"}', value: 1}
          - {labels: '{alertname="OwnNodeDown", instance="b"}', value: 1}
          - {labels: '{alertname="PartyDown", party="mixer:3"}', value: 1}

  - name: a host that changes the page
    interval: 1m
    input_series:
      - {series: 'hustings_board_page_changed{address="https://a/"}', values: _ _ 1 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="PageChanged"}', value: 1}]}

  - name: disks and certificates
    interval: 1m
    input_series:
      - {series: 'hustings_disk_free_bytes{instance="filling"}', values: 1000-5x30}
      - {series: 'hustings_disk_free_bytes{instance="slow"}', values: 1000-1x30}
      - {series: 'hustings_disk_free_bytes{instance="full"}', values: 40+0x30}
      - {series: 'hustings_disk_size_bytes{instance="full"}', values: 1000+0x30}
      - {series: 'hustings_certificate_expiry_timestamp_seconds{instance="old"}', values: 500000+0x30}
      - {series: 'hustings_certificate_expiry_timestamp_seconds{instance="new"}', values: 5000000+0x30}
      - {series: 'hustings_board_party_certificate_expiry_timestamp_seconds{party="issuer:2"}', values: 0+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="DiskWillFill", instance="filling"}', value: 1}
          - {labels: '{alertname="DiskWillFill", instance="full"}', value: 1}
          - {labels: '{alertname="OwnCertificateExpires", instance="old"}', value: 1}
          - {labels: '{alertname="PartyCertificateExpires", party="issuer:2"}', value: 1}

  - name: a count that moves, stops, and ends
    interval: 1m
    input_series:
      - {series: 'hustings_phase{job="hustings"}', values: 5+0x60 6+0x30}
      - {series: 'hustings_board_applied_entries{job="hustings"}', values: 0+1x10 10+0x80}
      - {series: 'hustings_mixer_progress{job="hustings"}', values: 0+0.01x30 0.3+0x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m}
      - {expr: *firing, eval_time: 50m, exp_samples: [{labels: '{alertname="CountStopped"}', value: 1}]}
      - {expr: *firing, eval_time: 85m}

  - name: calls under a charter
    interval: 1m
    input_series:
      - {series: 'hustings_call_cannot_vote{call="well"}', values: 0+0x20}
      - {series: 'hustings_call_cannot_vote{call="down"}', values: 1+0x20}
      - {series: 'hustings_call_phase{call="late", verdict="waiting"}', values: 0+0x20}
      - {series: 'hustings_call_opening_timestamp_seconds{call="late"}', values: 60+0x20}
      - {series: 'hustings_call_phase{call="early", verdict="accepted"}', values: 2+0x20}
      - {series: 'hustings_call_opening_timestamp_seconds{call="early"}', values: 90000+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CalledPollIsDown"}', value: 1}
          - {labels: '{alertname="CalledPollDoesNotOpen"}', value: 1}
