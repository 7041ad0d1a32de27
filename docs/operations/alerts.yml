# Example Prometheus alerts for the job "mailrun". monitoring.md describes the metrics.
groups:
  - name: mailrun
    rules:
      - alert: MailrunNodeDown
        expr: up{job="mailrun"} == 0 or mailrun_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready"}
      - alert: MailrunPartitionWithoutLeader
        expr: mailrun_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Replicas on {{ $labels.instance }} know no leader"}
      - alert: MailrunDiskWaiting
        expr: mailrun_disk_waiting > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Replicas wait for the disk of {{ $labels.instance }}; 'mailrun cluster status' names the remedy, such as 'mailrun cluster confirm-disks'"}
      - alert: MailrunDiskRolledBack
        expr: mailrun_disk_late_marks > 0
        labels: {severity: critical}
        annotations: {summary: "A client knows a later state of {{ $labels.instance }}; its disk was restored, or the client has used a clone"}
      - alert: MailrunReplicasDegraded
        expr: sum(mailrun_replicas_lagging_followers + mailrun_replicas_suspect) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: Some partitions have fewer current replicas than configured}
      - alert: MailrunCriticalHost
        expr: mailrun_host_critical_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Losing the machine of {{ $labels.instance }} would leave {{ $value }} groups without a majority"
      - alert: MailrunCriticalRegion
        expr: mailrun_region_critical_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Losing the region of {{ $labels.instance }} would leave {{ $value }} groups without a majority"
      - alert: MailrunSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (le) (rate(mailrun_send_ack_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The p99 of send acknowledgements exceeds 50 ms}
      - alert: MailrunLateTimeouts
        expr: histogram_quantile(0.99, sum by (le) (rate(mailrun_timer_lateness_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Timeouts are decided more than 1 s after their deadline}
      - alert: MailrunTimeoutsHeld
        expr: max(mailrun_timeouts_held) == 1
        labels: {severity: warning}
        annotations: {summary: No wait times out until 'mailrun timeouts release --cluster'}
      - alert: MailrunRequestsRefused
        expr: >-
          sum(rate(mailrun_http_responses_total{status=~"429|5.."}[5m]))
          / sum(rate(mailrun_http_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Over 1% of HTTP requests meet overload or a failure}
      - alert: MailrunBacklog
        expr: sum(mailrun_backlog) > 1000
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Workers are missing or cannot keep up}
      - alert: MailrunRunsFailing
        expr: >-
          sum by (workflow) (increase(mailrun_workflow_closes_total{status="failed"}[5m])) > 10
          and sum by (workflow) (rate(mailrun_workflow_closes_total{status="failed"}[5m]))
          / sum by (workflow) (rate(mailrun_workflow_closes_total[5m])) > 0.05
        labels: {severity: critical}
        annotations: {summary: "Over 5% of the closing runs of {{ $labels.workflow }} fail; see 'mailrun list --status failed --closed-newer-than 1h'"}
      - alert: MailrunErasureLate
        expr: mailrun_erasure_pending_seconds > 20 * 3600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} may not remove erased data within the default erasure-timeout; check its free disk space"}
      - alert: MailrunHandlersCrashing
        expr: sum by (workflow) (increase(mailrun_workflow_task_failures_total[5m])) > 10
        labels: {severity: critical}
        annotations: {summary: "Handlers of {{ $labels.workflow }} crash or depart from their histories; the nodes log why"}
      - alert: MailrunStepsFailing
        expr: sum by (workflow) (rate(mailrun_workflow_step_failures_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Steps of {{ $labels.workflow }} keep failing; 'mailrun list' shows their errors"}
      - alert: MailrunTimeoutsRising
        expr: >-
          sum by (workflow) (increase(mailrun_workflow_timeouts_total[15m]))
          > 3 * sum by (workflow) (increase(mailrun_workflow_timeouts_total[15m] offset 1d)) + 100
        labels: {severity: warning}
        annotations: {summary: "Waits of {{ $labels.workflow }} time out three times as often as a day ago; a sender may be down"}
      - alert: MailrunWorkflowWithoutWorker
        expr: sum by (workflow) (mailrun_workflow_unhosted_backlog) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No worker hosts {{ $labels.workflow }}, and {{ $value }} runs need one"}
      - alert: MailrunParkedRuns
        expr: sum(mailrun_parked_runs) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: See 'mailrun list --status parked'}
      - alert: MailrunCancellationDelayed
        expr: sum(increase(mailrun_cancellation_retries_total[15m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations: {summary: A step keeps failing; see 'mailrun list --status cancelling'}
      - alert: MailrunDeadLetters
        expr: sum(mailrun_dead_letters) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: See 'mailrun dead-letters list'}
      - alert: MailrunClockStep
        expr: max(mailrun_clock_step_seconds) > 1
        labels: {severity: critical}
        annotations: {summary: "Wall clocks stepped forward. If most did, cluster time follows after 15 minutes"}
      - alert: MailrunClockAhead
        expr: max(mailrun_clock_ahead_seconds) > 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Cluster time is ahead of the wall clocks, and would wait for them after a restart. Set them, or see 'mailrun cluster correct-time'"}
      - alert: MailrunDiskFilling
        expr: mailrun_disk_free_bytes < 2 * 2^30
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has less than 2 GiB of free disk"}
      - alert: MailrunArchiveDamaged
        expr: mailrun_archive_damaged > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has a damaged archive file, and awaits two other fit replicas before its refill"}
      - alert: MailrunBackupBehind
        expr: max(mailrun_backup_behind) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No backup of the last two intervals can be restored; see 'mailrun cluster status'}
      - alert: MailrunBackupFailing
        expr: max(mailrun_backup_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: Backups or their pruning keep failing; see 'mailrun cluster status'}
      - alert: MailrunCertificateExpiring
        expr: min(mailrun_certificate_expiry_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: Run 'mailrun credentials renew'}
      - alert: MailrunCredentialsInvalid
        expr: mailrun_credentials_invalid > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: Changed credentials or webhooks are not in effect; see the log}
      - alert: MailrunWebhookRefused
        expr: sum by (instance) (mailrun_webhook_refused_total) > sum by (instance) (mailrun_webhook_refused_total offset 5m)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: A webhook keeps refusing events; see the metric's webhook and code}
