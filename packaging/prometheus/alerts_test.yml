# promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: only a rack without progress is stalled, whatever its other channels do, and not during a pause or in a queue
    interval: 1m
    input_series:
      - {series: 'rackswarm_fleet_servers{site="ams",rack="r1",state="downloading"}', values: 3x40}
      - {series: 'rackswarm_fleet_servers{site="ams",rack="r2",state="downloading"}', values: 3x40}
      - {series: 'rackswarm_fleet_missing_bytes{site="ams",rack="r1"}', values: 100x40}
      - {series: 'rackswarm_fleet_missing_bytes{site="ams",rack="r2"}', values: 5000-100x40}
      - {series: 'rackswarm_fleet_servers{channel="asr",site="ams",rack="r1",state="downloading"}', values: 3x40}
      - {series: 'rackswarm_fleet_missing_bytes{channel="asr",site="ams",rack="r1"}', values: 5000-100x40}
      - {series: 'rackswarm_fleet_missing_bytes{channel="queued",site="ams",rack="r1"}', values: 100x40}
      - {series: 'rackswarm_fleet_queued_servers{channel="queued",site="ams",rack="r1"}', values: 3x40}
      - {series: rackswarm_fleet_paused, values: 0x25 1x15}
    alert_rule_test:
      - eval_time: 20m
        alertname: RackswarmRolloutStalled
        exp_alerts:
          - exp_labels: {severity: warning, site: ams, rack: r1}
            exp_annotations:
              summary: Rack ams/r1 makes no progress. rackswarm status gives the reason.
      - eval_time: 35m
        alertname: RackswarmRolloutStalled

  - name: a long reread is no stall
    interval: 1m
    input_series:
      - {series: 'rackswarm_fleet_servers{site="ams",rack="r1",state="verifying"}', values: 0x15 3x15}
      - {series: 'rackswarm_fleet_missing_bytes{site="ams",rack="r1"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: RackswarmRolloutStalled

  - name: one ready tracker is enough
    interval: 1m
    input_series:
      - {series: 'rackswarm_tracker_caught_up{instance="a"}', values: 0x30}
      - {series: 'rackswarm_tracker_caught_up{instance="b"}', values: 1x10 0x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: RackswarmNoTracker
      - eval_time: 20m
        alertname: RackswarmNoTracker
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No tracker is ready. Downloads continue, but operator commands fail and no activation is granted.

  - name: a certificate is reported 30 days before it expires
    interval: 1m
    input_series:
      - {series: rackswarm_fleet_certificate_expiry_timestamp_seconds, values: 2592300x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: RackswarmCertificateNearExpiry
      - eval_time: 6m
        alertname: RackswarmCertificateNearExpiry
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A certificate expires in 29d 23h 59m 0s. rackswarm status names its holders.

  - name: a fork that one tracker sees is critical, and a hung disk is a warning
    interval: 1m
    input_series:
      - {series: 'rackswarm_fleet_warnings{instance="a",kind="fork"}', values: 0x10}
      - {series: 'rackswarm_fleet_warnings{instance="b",kind="fork"}', values: 1x10}
      - {series: 'rackswarm_fleet_warnings{instance="b",kind="disk_hung"}', values: 2x10}
      - {series: 'rackswarm_fleet_warnings{instance="b",kind="label_case"}', values: 1x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: RackswarmHistoryForked
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Parts of the fleet follow different histories. rackswarm status names them.
      - eval_time: 6m
        alertname: RackswarmNodeWarning
        exp_alerts:
          - exp_labels: {severity: warning, kind: disk_hung}
            exp_annotations:
              summary: A node reports disk_hung. rackswarm status names it.

  - name: a staged release does not hide a stalled repair of the active one
    interval: 1m
    input_series:
      - {series: 'rackswarm_fleet_servers{site="ams",rack="r1",state="staged"}', values: 1x30}
      - {series: 'rackswarm_fleet_missing_bytes{site="ams",rack="r1"}', values: 1000x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: RackswarmRolloutStalled
        exp_alerts:
          - exp_labels: {severity: warning, site: ams, rack: r1}
            exp_annotations:
              summary: Rack ams/r1 makes no progress. rackswarm status gives the reason.

  - name: a stall alerts although no byte is missing
    interval: 1m
    input_series:
      - series: rackswarm_fleet_rollout_stopped{instance="a", channel="default", condition="stalled"}
        values: 1x20
    alert_rule_test:
      - eval_time: 20m
        alertname: RackswarmChannelStalled
        exp_alerts:
          - exp_labels: {severity: warning, channel: default}
            exp_annotations:
              summary: A server cannot download or switch. rackswarm status names it.

  - name: the rollback of a plan alerts although the previous plan has rolled back too
    interval: 1m
    input_series:
      - {series: rackswarm_fleet_plan_rolled_back, values: 1x120 0x10 1x100}
    alert_rule_test:
      - eval_time: 135m
        alertname: RackswarmPlanRolledBack
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A deployment has failed and rolled back within the last hour. rackswarm releases names it.
      - eval_time: 200m
        alertname: RackswarmPlanRolledBack

  - name: a second rollback between two scrapes alerts
    interval: 1m
    input_series:
      - {series: rackswarm_fleet_plan_rolled_back, values: 1x200}
      - {series: rackswarm_fleet_plan_rollback_sequence, values: 3x120 4x80}
    alert_rule_test:
      - eval_time: 125m
        alertname: RackswarmPlanRolledBack
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A deployment has failed and rolled back within the last hour. rackswarm releases names it.

  - name: dead services alert, and the rollback of a plan does for an hour
    interval: 1m
    input_series:
      - {series: 'rackswarm_fleet_unhealthy_servers{site="ams",rack="r1"}', values: 0x5 16x100}
      - {series: rackswarm_fleet_plan_rolled_back, values: 0x5 1x100}
    alert_rule_test:
      - eval_time: 10m
        alertname: RackswarmServersUnhealthy
        exp_alerts:
          - exp_labels: {severity: critical, site: ams, rack: r1}
            exp_annotations:
              summary: The health check fails on 16 servers in ams/r1.
      - eval_time: 10m
        alertname: RackswarmPlanRolledBack
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A deployment has failed and rolled back within the last hour. rackswarm releases names it.
      - eval_time: 90m
        alertname: RackswarmPlanRolledBack

  - name: a missed scrape repeats no alert for an old rollback
    interval: 1m
    input_series:
      - {series: rackswarm_fleet_plan_rolled_back, values: 1x100 stale 1x100}
      - {series: rackswarm_fleet_plan_rollback_sequence, values: 3x100 stale 3x100}
    alert_rule_test:
      - eval_time: 161m
        alertname: RackswarmPlanRolledBack

  - name: a second rollback during a long outage of the scrapes alerts
    interval: 1m
    input_series:
      - {series: rackswarm_fleet_plan_rolled_back, values: 1x100 _x90 1x100}
      - {series: rackswarm_fleet_plan_rollback_sequence, values: 3x100 _x90 4x100}
    alert_rule_test:
      - eval_time: 200m
        alertname: RackswarmPlanRolledBack
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A deployment has failed and rolled back within the last hour. rackswarm releases names it.

  - name: a partitioned tracker neither hides a failure nor raises a stall
    interval: 1m
    input_series:
      - {series: 'rackswarm_tracker_can_commit{instance="a"}', values: 1x30}
      - {series: 'rackswarm_tracker_can_commit{instance="b"}', values: 0x30}
      - {series: 'rackswarm_fleet_rollout_stopped{instance="a",condition="failed"}', values: 1x30}
      - {series: 'rackswarm_fleet_rollout_stopped{instance="b",condition="failed"}', values: 0x30}
      - {series: 'rackswarm_fleet_rollout_stopped{instance="a",condition="stalled"}', values: 0x30}
      - {series: 'rackswarm_fleet_rollout_stopped{instance="b",condition="stalled"}', values: 1x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: RackswarmRolloutFailed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A server has failed its hook or its health check, or has crashed during a rollout. rackswarm status names it.
      - eval_time: 20m
        alertname: RackswarmChannelStalled

  - name: a partitioned tracker hides no missing origin and no stall, and reports no pause that has ended
    interval: 1m
    input_series:
      - {series: 'rackswarm_tracker_can_commit{instance="a"}', values: 1x400}
      - {series: 'rackswarm_tracker_can_commit{instance="b"}', values: 0x400}
      - {series: 'rackswarm_fleet_ready_origins{instance="a"}', values: 0x400}
      - {series: 'rackswarm_fleet_ready_origins{instance="b"}', values: 1x400}
      - {series: 'rackswarm_fleet_paused{instance="a"}', values: 0x400}
      - {series: 'rackswarm_fleet_paused{instance="b"}', values: 1x400}
      - {series: 'rackswarm_fleet_missing_bytes{instance="a",site="ams",rack="r1"}', values: 100x400}
    alert_rule_test:
      - eval_time: 20m
        alertname: RackswarmNoOrigin
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No origin is ready, so publish fails.
      - eval_time: 20m
        alertname: RackswarmRolloutStalled
        exp_alerts:
          - exp_labels: {severity: warning, site: ams, rack: r1}
            exp_annotations:
              summary: Rack ams/r1 makes no progress. rackswarm status gives the reason.
      - eval_time: 390m
        alertname: RackswarmPaused
