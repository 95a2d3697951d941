# For `promtool test rules`. Host a has each trouble in turn, and host b only looks as if it might.
rule_files: [alerts.yml]

tests:
  - name: a drain that stands still or goes round in circles is stuck, and a slow or paused one is not
    interval: 1m
    input_series:
      - series: caravan_migration_remaining_bytes{migration="still"}
        values: 900 800 700+0x13
      - series: caravan_migration_remaining_bytes{migration="circling"}
        values: 900 500 300 400 300 400 300 400 300 400 300 400 300 400 300 400
      - series: caravan_migration_remaining_bytes{migration="slow"}
        values: 0 900-1x14
      - series: caravan_migration_elapsed_seconds{migration="still"}
        values: 0+60x15
      - series: caravan_migration_elapsed_seconds{migration="circling"}
        values: 0+60x15
      - series: caravan_migration_elapsed_seconds{migration="slow"}
        values: 0+60x15
      - series: caravan_migration_suspended{migration="still", waits_for="operator"}
        values: 0x15
      - series: caravan_migration_remaining_bytes{migration="paused"}
        values: 900 800 700+0x13
      - series: caravan_migration_elapsed_seconds{migration="paused"}
        values: 0+60x15
      - series: caravan_migration_suspended{migration="paused", waits_for="operator"}
        values: 0 0 1x13
    alert_rule_test:
      - {eval_time: 7m, alertname: CaravanDrainStuck}
      - eval_time: 11m
        alertname: CaravanDrainStuck
        exp_alerts:
          - exp_labels: {severity: warning, migration: still}
            exp_annotations: {summary: Migration still has come no nearer its end in five minutes.}
          - exp_labels: {severity: warning, migration: circling}
            exp_annotations:
              summary: Migration circling has come no nearer its end in five minutes.

  - name: a trouble that lasts raises its alert, and a passing one does not
    interval: 1m
    input_series:
      - {series: 'up{job="caravan", instance="a"}', values: 0x10}
      - {series: 'caravan_etcd_up{instance="a"}', values: 0x10}
      - {series: 'caravan_etcd_up{instance="b"}', values: 1x9 0}
      - {series: 'caravan_migrations_in_doubt{instance="a"}', values: 1x10}
      - {series: 'caravan_migrations_in_doubt{instance="b"}', values: 0x9 1}
      - {series: 'caravan_kept_copies{instance="a"}', values: 8x10}
      - {series: 'caravan_kept_copies{instance="b"}', values: 0x9 8}
      - {series: 'caravan_frames_leaked{instance="a"}', values: 3x10}
      - {series: 'caravan_frames_leaked{instance="b"}', values: 0x10}
      - {series: 'caravan_frames_used{instance="a"}', values: 97x10}
      - {series: 'caravan_frames_used{instance="b"}', values: 94x10}
      - {series: 'caravan_memory_cap_bytes{instance="a"}', values: 409600x10}
      - {series: 'caravan_memory_cap_bytes{instance="b"}', values: 409600x10}
      - {series: 'caravan_vms_waiting_for_memory{instance="a"}', values: 2x10}
      - {series: 'caravan_vms_lost{instance="a"}', values: 3x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: CaravanVmsLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: a has lost 3 VMs.}
      - eval_time: 10m
        alertname: CaravanAgentDown
        exp_alerts:
          - exp_labels: {severity: critical, job: caravan, instance: a}
            exp_annotations: {summary: The agent at a does not answer.}
      - eval_time: 10m
        alertname: CaravanEtcdDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a cannot reach etcd, so its VMs cannot move."}
      - eval_time: 10m
        alertname: CaravanMigrationInDoubt
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: a has stopped VMs until etcd says whose they are.}
      - eval_time: 10m
        alertname: CaravanCopiesKept
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: a keeps 8 stopped VMs that may run nowhere.}
      - eval_time: 10m
        alertname: CaravanFramesLeaked
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a has 3 frames that nothing maps.}
      - eval_time: 10m
        alertname: CaravanMemoryNearCap
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a uses 97% of its cap.}
      - eval_time: 10m
        alertname: CaravanGuestsWaitForMemory
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a is full, and 2 VMs cannot write."}

  - input_series:
      - {series: 'caravan_roll_state{roll="r-1",state="running"}', values: 1x10}
      - {series: 'caravan_roll_runner_up{roll="r-1"}', values: 0x10}
      - {series: 'caravan_roll_state{roll="r-2",state="running"}', values: 0x10}
      - {series: 'caravan_roll_state{roll="r-2",state="halted"}', values: 1x10}
      - {series: 'caravan_roll_runner_up{roll="r-2"}', values: 0x10}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: CaravanRollHasNoRunner
        exp_alerts:
          - exp_labels: {severity: warning, roll: r-1}
            exp_annotations: {summary: Nothing runs roll r-1.}
      - eval_time: 10m
        alertname: CaravanRollNeedsAttention
        exp_alerts:
          - exp_labels: {severity: warning, roll: r-2, state: halted}
            exp_annotations: {summary: Roll r-2 is halted.}

  - name: a certificate is due and then ending, and the fleet's own raise one alert each
    interval: 1m
    input_series:
      - series: caravan_certificate_expiry_timestamp_seconds{instance="a", certificate="host"}
        values: 2592000x5 86400x5
      - series: caravan_certificate_expiry_timestamp_seconds{instance="b", certificate="host"}
        values: 2678400x10
      - series: caravan_certificate_expiry_timestamp_seconds{instance="a", certificate="etcd"}
        values: 864060x10
      - series: caravan_certificate_expiry_timestamp_seconds{instance="b", certificate="etcd"}
        values: 864060x10
    alert_rule_test:
      - eval_time: 1m
        alertname: CaravanCertificateDue
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, certificate: host}
            exp_annotations: {summary: The certificate of a has 29d 23h 59m 0s left.}
          - exp_labels: {severity: warning, certificate: etcd}
            exp_annotations: {summary: The certificate of etcd has 10d 0h 0m 0s left.}
      - {eval_time: 1m, alertname: CaravanCertificateEnding}
      - eval_time: 10m
        alertname: CaravanCertificateEnding
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, certificate: host}
            exp_annotations: {summary: The certificate of a has 23h 50m 0s left.}

  - name: a cordon that lasts for days is pointed out
    interval: 5m
    input_series:
      - {series: 'caravan_cordoned{instance="a"}', values: 1x900}
      - {series: 'caravan_cordoned{instance="b"}', values: 1x400 0 1x499}
      # An agent leaves the metric out while it cannot reach the registry.
      - {series: 'caravan_cordoned{instance="c"}', values: 1x400 stale _x11 1x488}
      - {series: 'caravan_cordoned{instance="d"}', values: _x400 1x500}
    alert_rule_test:
      - {eval_time: 71h, alertname: CaravanCordonForgotten}
      - eval_time: 73h
        alertname: CaravanCordonForgotten
        exp_alerts:
          - exp_labels: {severity: info, instance: a}
            exp_annotations: {summary: a has been cordoned for three days.}
          - exp_labels: {severity: info, instance: c}
            exp_annotations: {summary: c has been cordoned for three days.}

  - name: an etcd that stays full or without a leader is pointed out, and an election is not
    interval: 1m
    input_series:
      - {series: 'caravan_member_has_leader{instance="a"}', values: 1 0x14}
      - {series: 'caravan_member_has_leader{instance="b"}', values: 1 1 0 1x12}
      - {series: 'caravan_member_full{instance="b"}', values: 0 0 1 0 1x11}
      - {series: 'caravan_member_used_bytes{instance="b"}', values: 81x15}
      - {series: 'caravan_member_quota_bytes{instance="b"}', values: 100x15}
      - {series: 'caravan_member_awaited_hosts{instance="b"}', values: 0 9 2x13}
    alert_rule_test:
      - {eval_time: 2m, alertname: CaravanEtcdRecovering}
      - eval_time: 7m
        alertname: CaravanEtcdRecovering
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A recovery of etcd awaits 2 of the hosts.}
      - {eval_time: 2m, alertname: CaravanEtcdFull}
      - eval_time: 2m
        alertname: CaravanEtcdHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The member at a has no leader, and does not answer."}
      - eval_time: 6m
        alertname: CaravanEtcdFull
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "etcd is full, so no VM can be made or moved."}
      - eval_time: 11m
        alertname: CaravanEtcdNearQuota
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: The member at b will soon be full.}

  - name: VMs that stay saved on a host that is up raise an alert, and those of a reboot do not
    interval: 1m
    input_series:
      - {series: 'caravan_vms{instance="a", state="saved"}', values: 40x10}
      - {series: 'caravan_vms{instance="b", state="saved"}', values: 0x6 40 40 40 0}
    alert_rule_test:
      - eval_time: 9m
        alertname: CaravanVmsSaved
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, state: saved}
            exp_annotations: {summary: "a is up, and 40 of its VMs are still saved."}

  - name: a failed audit raises an alert at once
    interval: 1m
    input_series:
      - {series: 'caravan_failed_audits_total{instance="a"}', values: 0 0 1 1}
      - {series: 'caravan_failed_audits_total{instance="b"}', values: 0x3}
    alert_rule_test:
      - eval_time: 3m
        alertname: CaravanAuditFailed
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: A migration from a has failed its audit.}

  - name: a full site raises an alert, and a lone host does not
    interval: 1m
    input_series:
      - {series: 'caravan_fleet_host_can_be_emptied{host="a", site="oslo"}', values: 0x70}
      - {series: 'caravan_fleet_host_can_be_emptied{host="b", site="oslo"}', values: 1x70}
      - {series: 'caravan_fleet_host_can_be_emptied{host="c", site="lima"}', values: 0x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: CaravanSiteCannotLoseAHost
        exp_alerts:
          - exp_labels: {severity: warning, site: oslo}
            exp_annotations: {summary: "A host at site 'oslo' does not fit on its neighbours."}

  - name: a disk that is too small for a save raises an alert
    interval: 1m
    input_series:
      - {series: 'caravan_fleet_host_can_be_saved{host="a", site="oslo"}', values: 0x70}
      - {series: 'caravan_fleet_host_can_be_saved{host="b", site="oslo"}', values: 1x60 0x10}
    alert_rule_test:
      - eval_time: 65m
        alertname: CaravanSaveWouldNotFit
        exp_alerts:
          - exp_labels: {severity: warning, host: a, site: oslo}
            exp_annotations: {summary: "A shutdown of a would lose VMs, since its disk lacks room."}

  - name: an agent that is down or cut off is named with its site, also after an upgrade
    interval: 1m
    input_series:
      - {series: 'caravan_agent_info{instance="a", site="oslo", version="1"}', values: 1 stale}
      - {series: 'caravan_agent_info{instance="a", site="oslo", version="2"}', values: _ 1 stale}
      - {series: 'up{job="caravan", instance="a"}', values: 1 1 0x20}
      - {series: 'caravan_agent_info{instance="b", site="lima"}', values: 1x20}
      - {series: 'caravan_etcd_up{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: CaravanAgentDown
        exp_alerts:
          - exp_labels: {severity: critical, job: caravan, instance: a, site: oslo}
            exp_annotations: {summary: The agent at a does not answer.}
      - eval_time: 20m
        alertname: CaravanEtcdDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, site: lima}
            exp_annotations: {summary: "b cannot reach etcd, so its VMs cannot move."}
