# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a voter stops at minute 10, and the leader loses its majority at minute 20
    interval: 1m
    input_series:
      - {series: 'up{job="epilog", instance="a"}', values: 1+0x30}
      - {series: 'up{job="epilog", instance="b"}', values: 1+0x9 0+0x20}
      - {series: 'epilog_consensus_members{job="epilog", instance="a"}', values: 2+0x30}
      - {series: 'epilog_consensus_is_leader{job="epilog", instance="a"}', values: 1+0x19 0+0x10}
      - {series: 'epilog_consensus_has_leader{job="epilog", instance="a"}', values: 1+0x19 0+0x10}
      - {series: 'epilog_consensus_has_leader{job="epilog", instance="b"}', values: 1+0x9 stale}
      - {series: 'epilog_consensus_voting{job="epilog", instance="a"}', values: 1+0x30}
      - {series: 'epilog_consensus_voting{job="epilog", instance="b"}', values: 1+0x9 stale}
      - {series: 'epilog_ready{job="epilog", instance="a"}', values: 1+0x30}
      - {series: 'epilog_staleness_seconds{job="epilog", instance="a"}', values: 0.2+0x19 60+60x10}
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="EpilogNodeDown"}', value: 1}
          - {labels: '{alertname="EpilogVoterMissing"}', value: 1}
      - expr: *firing
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="EpilogNodeDown"}', value: 1}
          - {labels: '{alertname="EpilogNoLeader"}', value: 1}
          - {labels: '{alertname="EpilogFleetStale"}', value: 1}
          - {labels: '{alertname="EpilogNodeStale"}', value: 1}
  - name: a renderer fails from minute 5, and another alarm joins it at minute 20
    interval: 1m
    input_series:
      - {series: 'epilog_renderers_failing{job="epilog", instance="a"}', values: 0+0x4 1+0x35}
      - {series: 'epilog_alarms{job="epilog", instance="a"}', values: 0+0x4 1+0x14 2+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="EpilogRenderFailing"}', value: 1}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EpilogRenderFailing"}', value: 1}
          - {labels: '{alertname="EpilogNodeAlarm"}', value: 1}
  - name: a rollout is aborted at minute 10 and one site misses that, and another is overdue from minute 30
    interval: 1m
    input_series:
      - {series: 'epilog_rollout_abort_timestamp_seconds{job="epilog", instance="voter"}', values: 0+0x9 600+0x30}
      - {series: 'epilog_rollout_change_index{job="epilog", instance="voter"}', values: 5+0x9 6+0x30}
      - {series: 'epilog_rollouts_overdue{job="epilog", instance="voter"}', values: 0+0x29 1+0x10}
      - {series: 'epilog_applied_index{job="epilog", instance="a"}', values: 5+0x9 6+0x30}
      - {series: 'epilog_applied_index{job="epilog", instance="b"}', values: 5+0x19 6+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EpilogRolloutAborted"}', value: 1}
          - {labels: '{alertname="EpilogRolloutNotDelivered", instance="b"}', value: 1}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EpilogRolloutOverdue"}', value: 1}
  - name: a replica cannot carry the guaranteed rate, which is its only alarm
    interval: 1m
    input_series:
      - {series: 'epilog_renderers_failing{job="epilog", instance="a"}', values: 0+0x30}
      - {series: 'epilog_below_guaranteed_rate{job="epilog", instance="a"}', values: 1+0x30}
      - {series: 'epilog_alarms{job="epilog", instance="a"}', values: 1+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="EpilogBelowGuaranteedRate"}', value: 1}
  - name: a token expires 7 days and 10 minutes after the start
    interval: 1m
    input_series:
      - {series: 'epilog_token_expiry_timestamp_seconds{job="epilog", instance="a"}', values: 605400+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EpilogTokenExpiring"}', value: 1}
  - name: a node sends a backup and restarts an hour later, and another sends the next after 28 hours
    interval: 5m
    input_series:
      - {series: 'epilog_backup_timestamp_seconds{job="epilog", instance="a"}', values: 1+0x12 stale}
      - {series: 'epilog_backup_timestamp_seconds{job="epilog", instance="b"}', values: _x336 100800+0x24}
    promql_expr_test:
      - expr: *firing
        eval_time: 25h
        exp_samples: []
      - expr: *firing
        eval_time: 27h
        exp_samples:
          - {labels: '{alertname="EpilogBackupOld"}', value: 1}
      - expr: *firing
        eval_time: 29h
        exp_samples: []
  - name: an archiver dies at minute 10, and returns at minute 30 with a gap and without a new checkpoint
    interval: 1m
    input_series:
      - {series: 'epilog_archive_log_timestamp_seconds{job="epilog"}', values: 0+60x10 stale _x18 1800+60x1500}
      - {series: 'epilog_archive_gap_timestamp_seconds{job="epilog"}', values: 0+0x10 stale _x18 1200+0x1500}
      - {series: 'epilog_archive_task_failing{job="epilog", task="checkpoint"}', values: _x30 1+0x20 0+0x1400}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EpilogArchiveBehind"}', value: 1}
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="EpilogArchiveGap"}', value: 1}
      - expr: *firing
        eval_time: 48m
        exp_samples:
          - {labels: '{alertname="EpilogArchiveGap"}', value: 1}
          - {labels: '{alertname="EpilogArchiveTaskFailing"}', value: 1}
      - expr: *firing
        eval_time: 25h
        exp_samples: []
  - name: a new archive has checkpoints at minutes 10 and 30, and begins again at minute 60
    interval: 1m
    input_series:
      - {series: 'epilog_archive_checkpoint_timestamp_seconds{job="epilog"}', values: 0+0x9 600+0x19 1800+0x29 0 3600+0x1500}
      - {series: 'epilog_archive_begin_timestamp_seconds{job="epilog"}', values: 0+0x9 600+0x49 0 3600+0x1500}
    promql_expr_test:
      - expr: *firing
        eval_time: 55m
        exp_samples: []
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="EpilogArchiveReplaced"}', value: 1}
      - expr: *firing
        eval_time: 1530m
        exp_samples: []
  - name: the upload of a checkpoint hangs from minute 10 to 100
    interval: 1m
    input_series:
      - {series: 'epilog_archive_checkpoint_due_timestamp_seconds{job="epilog"}', values: 0+0x9 600+0x89 0+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples: []
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="EpilogArchiveCheckpointOverdue"}', value: 1}
      - expr: *firing
        eval_time: 105m
        exp_samples: []
  - name: two sites stop at minute 5, and one is in maintenance from minute 20 to 60
    interval: 1m
    input_series:
      - {series: 'up{job="epilog", instance="voter"}', values: 1+0x80}
      - {series: 'up{job="epilog", instance="a"}', values: 1+0x4 0+0x75}
      - {series: 'up{job="epilog", instance="b"}', values: 1+0x4 0+0x75}
      - {series: 'epilog_consensus_is_leader{job="epilog", instance="voter"}', values: 1+0x80}
      - {series: 'epilog_applied_index{job="epilog", instance="voter"}', values: 1+1x80}
      - {series: 'epilog_node_info{job="epilog", instance="a", name="fra-1"}', values: 1+0x4 stale}
      - {series: 'epilog_node_info{job="epilog", instance="b", name="fra-2"}', values: 1+0x4 stale}
      - {series: 'epilog_site_maintenance{job="epilog", instance="voter", name="fra-1"}', values: _x20 1+0x39 stale}
    promql_expr_test:
      - expr: &instances group by (instance) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{instance="b"}', value: 1}
      - expr: *instances
        eval_time: 70m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}
          - {labels: '{instance="b"}', value: 1}
  - name: every voter is down from minute 10 to 30, and a maintenance ends at minute 40
    interval: 1m
    input_series:
      - {series: 'up{job="epilog", instance="a"}', values: 1+0x4 0+0x45}
      - {series: 'epilog_node_info{job="epilog", instance="a", name="fra-1"}', values: 1+0x4 stale}
      - {series: 'epilog_consensus_is_leader{job="epilog", instance="voter"}', values: 1+0x9 stale _x19 1+0x20}
      - {series: 'epilog_applied_index{job="epilog", instance="voter"}', values: 5+0x9 stale _x19 6+0x20}
      - {series: 'epilog_site_maintenance{job="epilog", instance="voter", name="fra-1"}', values: 1+0x9 stale _x19 1+0x9 stale}
    promql_expr_test:
      - expr: &site_alerts group by (alertname) (ALERTS{instance="a"})
        eval_time: 29m
        exp_samples: []
      - expr: *site_alerts
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="EpilogNodeDown"}', value: 1}
  - name: a voter is cut off at minute 5, and misses the end of a maintenance at minute 20
    interval: 1m
    input_series:
      - {series: 'up{job="epilog", instance="a"}', values: 1+0x4 0+0x35}
      - {series: 'epilog_node_info{job="epilog", instance="a", name="fra-1"}', values: 1+0x4 stale}
      - {series: 'epilog_consensus_is_leader{job="epilog", instance="voter"}', values: 1+0x40}
      - {series: 'epilog_consensus_is_leader{job="epilog", instance="cut-off"}', values: 0+0x40}
      - {series: 'epilog_applied_index{job="epilog", instance="voter"}', values: 5+0x19 6+0x20}
      - {series: 'epilog_applied_index{job="epilog", instance="cut-off"}', values: 5+0x40}
      - {series: 'epilog_applied_index{job="epilog", instance="site"}', values: 7+0x40}
      - {series: 'epilog_site_maintenance{job="epilog", instance="voter", name="fra-1"}', values: 1+0x19 stale}
      - {series: 'epilog_site_maintenance{job="epilog", instance="cut-off", name="fra-1"}', values: 1+0x40}
    promql_expr_test:
      - expr: *instances
        eval_time: 19m
        exp_samples: []
      - expr: *instances
        eval_time: 30m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}
