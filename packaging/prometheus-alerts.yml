# Alert rules for one cluster, whose nodes the job "kindb" scrapes.
groups:
  - name: kindb
    rules:
      - alert: KinDBNodeDown
        expr: up{job="kindb"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes.'
      - alert: KinDBPartitionsUnavailable
        expr: max(kindb_cluster_partitions{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions have no leader, as seen from some node. Run kindb status.'
      - alert: KinDBPartitionsUnderReplicated
        expr: max(kindb_cluster_under_replicated_partitions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} partitions have too few replicas.'
      - alert: KinDBCascadeOverdue
        expr: max(kindb_oldest_cascade_age_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: 'A cascade has run for {{ $value }} s. See kindb.cascades.'
      - alert: KinDBNodeDegraded
        expr: kindb_node_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is degraded. See kindb.nodes.'
      - alert: KinDBPlacementWarning
        expr: max(kindb_cluster_placement_warnings) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'kindb status has a warning about the placement.'
      - alert: KinDBBackupDelayed
        expr: max(kindb_backup_problems * kindb_backup_running) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The backup lacks recent writes, or has another problem. Run kindb status.'
      - alert: KinDBBackupGap
        expr: max(kindb_backup_ranges) > max(kindb_backup_ranges offset 1h) and max(kindb_backup_ranges) > 1
        labels: {severity: warning}
        annotations:
          summary: 'The backup has a new gap, whose times cannot be restored. Run kindb status.'
      - alert: KinDBUnknownOutcomesOrInternalErrors
        expr: kindb_statement_errors_total{sqlstate=~"40003|XX000"} unless kindb_statement_errors_total == kindb_statement_errors_total offset 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has reported SQLSTATE {{ $labels.sqlstate }} within five minutes.'
      - alert: KinDBStatementsFailing
        expr: sum(rate(kindb_statement_errors_total[2m])) > 1 + 0.05 * sum(rate(kindb_statement_duration_seconds_count[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'Over 5% of the statements fail. See the errors in pg_stat_statements.'
      - alert: KinDBHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(kindb_statement_duration_seconds_bucket{kind!="other"}[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 of statements is {{ $value }} s. See the status page.'
      - alert: KinDBOverloaded
        expr: kindb_queued_statements > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Statements wait for admission on {{ $labels.instance }}.'
      - alert: KinDBDiskFilling
        expr: kindb_disk_free_bytes < 0.25 * kindb_disk_data_bytes or predict_linear(kindb_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is nearly full, or will be within a day.'
      - alert: KinDBHeapPressure
        expr: kindb_heap_pressure > 0 or increase(kindb_heap_terminations_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'The heap of {{ $labels.instance }} is nearly full. Raise --memory.'
