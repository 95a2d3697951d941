# Alerts on the metrics of Caravan's agents. docs/monitoring.md says what to do about each.
groups:
  - name: caravan
    rules:
      # An agent that is down no longer says where it is.
      - record: caravan:agent_site
        expr: |
          topk by (instance) (
            1, group by (instance, site) (last_over_time(caravan_agent_info{site!=""}[7d]))
          )

      # These two have the label `site`, by which the alerts of a site that is cut off can be grouped.
      - alert: CaravanAgentDown
        expr: |
          (up{job="caravan"} == 0) * on (instance) group_left (site) caravan:agent_site
          or on (instance) up{job="caravan"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer."

      - alert: CaravanEtcdDown
        expr: |
          (caravan_etcd_up == 0) * on (instance) group_left (site) caravan:agent_site
          or on (instance) caravan_etcd_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so its VMs cannot move."

      - alert: CaravanFleetUnseen
        expr: caravan_fleet_etcd_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so it shows no hosts and no rolls."

      - alert: CaravanEtcdHasNoLeader
        expr: caravan_member_has_leader == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The member at {{ $labels.instance }} has no leader, and does not answer."

      # Members clear this by themselves if dropping history makes room.
      - alert: CaravanEtcdFull
        expr: max(caravan_member_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd is full, so no VM can be made or moved."

      # Hosts whose agents run report within seconds.
      - alert: CaravanEtcdRecovering
        expr: max(caravan_member_awaited_hosts) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A recovery of etcd awaits {{ $value }} of the hosts."

      - alert: CaravanEtcdNearQuota
        expr: caravan_member_used_bytes / caravan_member_quota_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The member at {{ $labels.instance }} will soon be full."

      # Either nothing is being sent, or the VMs write as fast as the link carries. A pause is no fault.
      - alert: CaravanDrainStuck
        expr: |
          min_over_time(caravan_migration_remaining_bytes[5m])
            >= min_over_time(caravan_migration_remaining_bytes[5m] offset 5m)
          and caravan_migration_elapsed_seconds > 600
          unless ignoring (waits_for)
            max_over_time(caravan_migration_suspended{waits_for="operator"}[10m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "Migration {{ $labels.migration }} has come no nearer its end in five minutes."

      - alert: CaravanMigrationInDoubt
        expr: caravan_migrations_in_doubt > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped VMs until etcd says whose they are."

      - alert: CaravanCopiesKept
        expr: caravan_kept_copies > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps {{ $value }} stopped VMs that may run nowhere."

      - alert: CaravanVmsSaved
        expr: caravan_vms{state="saved"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is up, and {{ $value }} of its VMs are still saved."

      - alert: CaravanAuditFailed
        expr: increase(caravan_failed_audits_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A migration from {{ $labels.instance }} has failed its audit."

      # A host that never had a neighbour is no news.
      - alert: CaravanSiteCannotLoseAHost
        expr: |
          min by (site) (caravan_fleet_host_can_be_emptied) == 0
          and count by (site) (caravan_fleet_host_can_be_emptied) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A host at site '{{ $labels.site }}' does not fit on its neighbours."

      - alert: CaravanSaveWouldNotFit
        expr: caravan_fleet_host_can_be_saved == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A shutdown of {{ $labels.host }} would lose VMs, since its disk lacks room."

      - alert: CaravanFramesLeaked
        expr: caravan_frames_leaked > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} frames that nothing maps."

      # Reserved frames are left out: an inbound drain gives them up when a resident needs them.
      - alert: CaravanMemoryNearCap
        expr: caravan_frames_used * 4096 / caravan_memory_cap_bytes > 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its cap."

      - alert: CaravanGuestsWaitForMemory
        expr: caravan_vms_waiting_for_memory > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is full, and {{ $value }} VMs cannot write."

      - alert: CaravanVmsLost
        expr: caravan_vms_lost > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has lost {{ $value }} VMs."

      - alert: CaravanRollHasNoRunner
        expr: |
          caravan_roll_runner_up == 0
          and ignoring (state) caravan_roll_state{state="running"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Nothing runs roll {{ $labels.roll }}."

      - alert: CaravanRollNeedsAttention
        expr: caravan_roll_state{state=~"halted|incomplete"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Roll {{ $labels.roll }} is {{ $labels.state }}."

      # The authority and etcd are the same for every host, so each raises one alert.
      - record: caravan:certificate_seconds_left
        expr: |
          caravan_certificate_expiry_timestamp_seconds{certificate="host"} - time()
          or min by (job, certificate) (
            caravan_certificate_expiry_timestamp_seconds{certificate!="host"} - time()
          )

      - alert: CaravanCertificateDue
        expr: caravan:certificate_seconds_left < 30 * 86400 >= 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: &ending >-
            The certificate of {{ or $labels.instance $labels.certificate }} has
            {{ $value | humanizeDuration }} left.

      - alert: CaravanCertificateEnding
        expr: caravan:certificate_seconds_left < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: *ending

      - alert: CaravanCordonForgotten
        # The metric has gaps while the registry is down, and `for` would count anew after each.
        expr: >-
          caravan_cordoned == 1 and min_over_time(caravan_cordoned[3d]) == 1
          and last_over_time(caravan_cordoned[1d] offset 3d) == 1
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has been cordoned for three days."
