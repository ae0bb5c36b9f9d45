# Example alert rules. They expect that Prometheus scrapes the metrics-listen
# address of each tracker as job "rackswarm-tracker". Every tracker reports the
# whole fleet, so the rules aggregate over trackers. One that cannot commit may
# be partitioned, so it does not veto the condition that the others report.
groups:
  - name: rackswarm
    rules:
      - alert: RackswarmNoTracker
        expr: absent(rackswarm_tracker_caught_up == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No tracker is ready. Downloads continue, but operator commands fail and no activation is granted.

      - alert: RackswarmNoMajority
        expr: max(rackswarm_tracker_can_commit) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No tracker can commit, so a rollback would fail. rackswarm trackers gives the reason.

      - alert: RackswarmTrackerDown
        expr: up{job="rackswarm-tracker"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Tracker {{ $labels.instance }} is down.

      - alert: RackswarmNoOrigin
        expr: |
          (max(rackswarm_fleet_ready_origins and on (job, instance) rackswarm_tracker_can_commit == 1)
            or max(rackswarm_fleet_ready_origins)) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No origin is ready, so publish fails.

      - alert: RackswarmRolloutStalled
        expr: |
          (max by (channel, site, rack) (rackswarm_fleet_servers{state="downloading"}) > 0
            or max by (channel, site, rack) (rackswarm_fleet_missing_bytes) > 0)
          and max by (channel, site, rack) (changes(rackswarm_fleet_missing_bytes[10m])) == 0
          unless max by (channel, site, rack) (rackswarm_fleet_queued_servers) > 0
          unless on () (max(rackswarm_fleet_paused and on (job, instance) rackswarm_tracker_can_commit == 1) or max(rackswarm_fleet_paused)) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Rack {{ $labels.site }}/{{ $labels.rack }} makes no progress. rackswarm status gives the reason.

      - alert: RackswarmServersFailed
        expr: max by (channel, site, rack) (rackswarm_fleet_servers{state="failed"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers in {{ $labels.site }}/{{ $labels.rack }} have failed."

      - alert: RackswarmServersUnreachable
        expr: min by (channel, site, rack) (rackswarm_fleet_servers{state="unreachable"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers in {{ $labels.site }}/{{ $labels.rack }} report to no tracker."

      - alert: RackswarmHookFailed
        expr: max by (channel, site, rack) (rackswarm_fleet_failed_hooks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The activation hook failed on {{ $value }} servers in {{ $labels.site }}/{{ $labels.rack }}.

      - alert: RackswarmServersUnhealthy
        expr: max by (channel, site, rack) (rackswarm_fleet_unhealthy_servers) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The health check fails on {{ $value }} servers in {{ $labels.site }}/{{ $labels.rack }}.

      - alert: RackswarmPlanRolledBack
        expr: |
          max by (channel) (rackswarm_fleet_plan_rolled_back) == 1
          unless (max by (channel) (last_over_time(rackswarm_fleet_plan_rolled_back[1d] offset 1h)) == 1
            unless max by (channel) (changes(rackswarm_fleet_plan_rollback_sequence[1h]) or changes(rackswarm_fleet_plan_rolled_back[1h])) > 0
            unless max by (channel) (rackswarm_fleet_plan_rollback_sequence) > max by (channel) (last_over_time(rackswarm_fleet_plan_rollback_sequence[1d] offset 1h)))
        labels: {severity: warning}
        annotations:
          summary: A deployment has failed and rolled back within the last hour. rackswarm releases names it.

      - alert: RackswarmRolloutHalted
        expr: max by (channel) (rackswarm_fleet_rollout_stopped{condition="halted"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Activation has halted. Roll back, or run rackswarm retry-hook or cordon for the failed servers.

      - alert: RackswarmRolloutFailed
        expr: |
          (min by (channel) (rackswarm_fleet_rollout_stopped{condition="failed"} and on (job, instance) rackswarm_tracker_can_commit == 1)
            or min by (channel) (rackswarm_fleet_rollout_stopped{condition="failed"})) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A server has failed its hook or its health check, or has crashed during a rollout. rackswarm status names it.

      - alert: RackswarmChannelStalled
        expr: |
          (min by (channel) (rackswarm_fleet_rollout_stopped{condition="stalled"} and on (job, instance) rackswarm_tracker_can_commit == 1)
            or min by (channel) (rackswarm_fleet_rollout_stopped{condition="stalled"})) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A server cannot download or switch. rackswarm status names it.

      - alert: RackswarmHistoryForked
        expr: max(rackswarm_fleet_warnings{kind="fork"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Parts of the fleet follow different histories. rackswarm status names them.

      - alert: RackswarmNodeWarning
        expr: max by (kind) (rackswarm_fleet_warnings{kind=~"disk_hung|drained|stray_node|log_dropped"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node reports {{ $labels.kind }}. rackswarm status names it.

      - alert: RackswarmRolloutYielding
        expr: max by (from, to) (rackswarm_fleet_link_yielding) == 1
        for: 30m
        labels: {severity: info}
        annotations:
          summary: A rollout has given way to other traffic from {{ $labels.from }} to {{ $labels.to }} for 30 minutes.

      - alert: RackswarmDuplicateNodeName
        expr: max(rackswarm_fleet_duplicate_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Two live nodes have the same name.

      - alert: RackswarmPaused
        expr: |
          (max(rackswarm_fleet_paused and on (job, instance) rackswarm_tracker_can_commit == 1)
            or max(rackswarm_fleet_paused)) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Transfers have been paused for six hours.

      - alert: RackswarmCertificateNearExpiry
        expr: |
          min(rackswarm_fleet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
          or min(rackswarm_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires in {{ $value | humanizeDuration }}. rackswarm status names its holders.
