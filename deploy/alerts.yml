# Prometheus alert rules. docs/troubleshooting.md says what to do for each alert.
#
# They expect one scrape job per cluster, with a name that starts with "epilog".
groups:
  - name: epilog-maintenance
    rules:
      # A node that is down has no metrics, so this rule keeps its last name.
      - record: epilog:node_name
        expr: >-
          group by (job, instance, name) (epilog_node_info or on (job, instance) epilog:node_name)
          and on (job, instance) up
      # A voter that is cut off exports an old list of sites, so only the one with the highest index counts.
      # While no voter answers scrapes, the rule keeps its last result.
      - record: epilog:node_maintenance
        expr: >-
          epilog:node_name and on (job, name) (epilog_site_maintenance and on (job, instance)
          topk by (job) (1, epilog_applied_index and on (job, instance) epilog_consensus_is_leader))
          or (epilog:node_name and epilog:node_maintenance unless on (job) epilog_consensus_is_leader)

  - name: epilog-cluster
    rules:
      - alert: EpilogNoLeader
        expr: group by (job) (up{job=~"epilog.*"}) unless on (job) epilog_consensus_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No voter of {{ $labels.job }} leads, so writes are refused."
      - alert: EpilogVoterMissing
        expr: >-
          max by (job) (epilog_consensus_members and epilog_consensus_is_leader == 1)
          - sum by (job) (epilog_consensus_voting * epilog_consensus_has_leader) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Voters of {{ $labels.job }} that are down, cut off or recovering: {{ $value }}."
      - alert: EpilogFrequentElections
        expr: max by (job) (increase(epilog_consensus_leader_changes_total[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "The leader of {{ $labels.job }} changed over 10 times in 15 minutes."
      - alert: EpilogRolloutAborted
        expr: time() - max by (job) (epilog_rollout_abort_timestamp_seconds > 0) < 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "A rollout in {{ $labels.job }} was aborted {{ $value | humanizeDuration }} ago."
      - alert: EpilogRolloutOverdue
        expr: max by (job) (epilog_rollouts_overdue) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The leader of {{ $labels.job }} has not aborted a rollout at its deadline, or not completed one."
      - alert: EpilogRolloutNotDelivered
        # The offset keeps a series of prompt changes from looking like one that is late.
        expr: >-
          epilog_applied_index < on (job) group_left max by (job) (epilog_rollout_change_index offset 1m)
          unless on (job, instance) epilog:node_maintenance
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the last stage, finish or abort of a rollout."
      - alert: EpilogFleetStale
        expr: avg by (job) (epilog_staleness_seconds > bool 3 unless on (job, instance) epilog:node_maintenance) > 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the nodes of {{ $labels.job }} are over 3 s stale."
      - alert: EpilogOverloaded
        expr: sum by (job) (rate(epilog_client_errors_total{code=~"overloaded|ResourceExhausted"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} refuses {{ $value | humanize }} requests per second as overloaded."
      - alert: EpilogTokenExpiring
        expr: min by (job) (epilog_token_expiry_timestamp_seconds) - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A token of {{ $labels.job }} expires in {{ $value | humanizeDuration }}."
      - alert: EpilogBackupOld
        # A node forgets its last backup when it restarts, so the rule looks back.
        expr: time() - max by (job) (max_over_time(epilog_backup_timestamp_seconds[14d])) > 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The newest backup of {{ $labels.job }} is {{ $value | humanizeDuration }} old."

  - name: epilog-archive
    rules:
      - alert: EpilogArchiveBehind
        # It fires well before the nodes trim their log, and looks back so that a dead archiver counts too.
        expr: time() - max by (job) (max_over_time(epilog_archive_log_timestamp_seconds[1h])) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} ends {{ $value | humanizeDuration }} ago."
      - alert: EpilogArchiveGap
        expr: time() - max by (job) (epilog_archive_gap_timestamp_seconds > 0) < 86400
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.job }} lacks changes from before {{ $value | humanizeDuration }} ago."
      - alert: EpilogArchiveReplaced
        # The retention never deletes the last checkpoint before it, so the location has lost one that was reported.
        expr: >-
          max by (job) (epilog_archive_begin_timestamp_seconds)
          > min by (job) (min_over_time((epilog_archive_checkpoint_timestamp_seconds > 0)[1d:1m]))
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} has begun again, and lacks its earlier checkpoints."
      - alert: EpilogArchiveCheckpointOverdue
        expr: time() - (epilog_archive_checkpoint_due_timestamp_seconds > 0) > 3600
        labels: {severity: warning}
        annotations:
          summary: "The archiver {{ $labels.instance }} has needed a checkpoint for {{ $value | humanizeDuration }}."
      - alert: EpilogArchiveTaskFailing
        expr: epilog_archive_task_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.task }} task of the archiver {{ $labels.instance }} keeps failing."

  - name: epilog-node
    rules:
      - alert: EpilogNodeDown
        expr: up{job=~"epilog.*"} == 0 unless on (job, instance) epilog:node_maintenance
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: EpilogNodeStale
        expr: epilog_staleness_seconds > 3 and epilog_ready == 1 unless on (job, instance) epilog:node_maintenance
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves data that is over 3 s stale."
      - alert: EpilogNodeNotReady
        expr: epilog_ready == 0 unless on (job, instance) epilog:node_maintenance
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses reads."
      - alert: EpilogLogDiverged
        expr: epilog_gossip_diverged == 1 or increase(epilog_gossip_hash_mismatches_total[10m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen two different blocks at one log position."
      - alert: EpilogNodeAlarm
        expr: epilog_alarms - (epilog_below_guaranteed_rate or 0 * epilog_alarms) > epilog_renderers_failing
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports an alarm, such as a cloned identity."
      - alert: EpilogBelowGuaranteedRate
        expr: epilog_below_guaranteed_rate == 1 unless on (job, instance) epilog:node_maintenance
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot carry the guaranteed write rate, so it falls behind under load."
      - alert: EpilogRenderFailing
        expr: epilog_renderers_failing > 0 unless on (job, instance) epilog:node_maintenance
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "An epilog render at {{ $labels.instance }} fails, so its proxy runs an old rule set."
      - alert: EpilogDiskFailing
        expr: epilog_disk_failing == 1 or increase(epilog_consensus_disk_errors_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its data, or has found damage."
      - alert: EpilogDiskSpaceLow
        # A snapshot is installed beside the current state.
        expr: epilog_disk_free_bytes < epilog_store_base_bytes + 2 ^ 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, too little for a snapshot."
      - alert: EpilogVoterDiskSlow
        expr: rate(epilog_consensus_disk_write_seconds_total[5m]) / rate(epilog_consensus_disk_writes_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A synced write on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: EpilogHighPacketLoss
        expr: epilog_gossip_loss_ratio > 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses {{ $value | humanizePercentage }} of its peers' packets."
      - alert: EpilogCertificateExpiring
        expr: epilog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The peer certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
