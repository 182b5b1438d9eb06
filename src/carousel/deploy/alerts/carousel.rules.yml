# Scrape every coordinator of a cluster in one job. Only the leader has the cluster's figures, so
# each rule aggregates `instance` away, and looks back 2 minutes to last through a change of leader.
groups:
  - name: tape-carousel
    rules:
      # After a day of silence, only this alert still tells that a job is a cluster's.
      - alert: CarouselQuorumLost
        expr: |
          (max by (job) (
            max_over_time(carousel_coordinator_leading[1d])
            or max_over_time(ALERTS{alertname="CarouselQuorumLost"}[1d]) and on (job) up
          ) * 0) unless on (job) carousel_coordinator_leading == 1
          or absent(max_over_time(carousel_coordinator_leading[1d]))
            unless on () ALERTS{alertname="CarouselQuorumLost", job!=""}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so nothing commits and nothing is released.
          action: Bring a majority of the coordinators back. Their logs say what they wait for.

      # Whatever keeps a campaign from advancing raises an alarm. The kinds that are left out have
      # rules of their own below. A new leader needs some seconds to raise its alarms again.
      # The severity is that of the alarm's kind, as `carousel explain` gives it.
      - alert: CarouselAlarm
        expr: |
          max by (job, kind, subject, severity) (max_over_time(carousel_alarm{
            kind!~"coordinator_missing|storage_away|outputs_lost|outputs_stranded|release_lag"
          }[2m]))
        for: 5m
        annotations:
          summary: "The alarm {{ $labels.kind }} {{ $labels.subject }} has been raised."
          action: "carousel status names the cause. carousel explain {{ $labels.kind }} has the cure."

      - alert: CarouselCoordinatorMissing
        expr: |
          sum by (job) (
            carousel_coordinators{role=~"waiting|unreachable"}
            or last_over_time(carousel_coordinators{role=~"waiting|unreachable"}[2m])
              unless on (job) carousel_coordinators
          ) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A coordinator is out of service, so fewer failures can be survived.
          action: carousel status

      - alert: CarouselCampaignStalled
        expr: |
          max by (job, campaign) (max_over_time(carousel_campaign_tasks{state="committed"}[6h]))
            == min by (job, campaign) (min_over_time(carousel_campaign_tasks{state="committed"}[6h]))
          and on (job, campaign)
            last_over_time(carousel_campaign_state{state=~"running|held"}[2m]) == 1
          and on (job, campaign)
            time() - last_over_time(carousel_campaign_submitted_timestamp_seconds[2m]) > 6 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.campaign }} has committed nothing for 6 hours."
          action: carousel why {{ $labels.campaign }}

      # The promise is 5 minutes.
      - alert: CarouselReleaseLag
        expr: max by (job) (last_over_time(carousel_buffer_release_lag_seconds[2m])) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A storage node has left a delete unanswered for over 2 minutes.
          action: carousel status

      - alert: CarouselForecastPastDeadline
        expr: |
          max by (job, campaign) (
            last_over_time(carousel_campaign_forecast_timestamp_seconds[2m])
              - last_over_time(carousel_campaign_deadline_timestamp_seconds[2m])
          ) > 0
          unless on (job, campaign)
            last_over_time(carousel_campaign_state{state=~"done|cancelled"}[2m]) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.campaign }} is forecast to miss its deadline."
          action: carousel why {{ $labels.campaign }}

      - alert: CarouselOutputAreaFilling
        expr: |
          max by (job, node) (
            last_over_time(carousel_storage_output_bytes[2m])
              / (last_over_time(carousel_storage_output_limit_bytes[2m]) > 0)
          ) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The output area of {{ $labels.node }} is over 80% full. Dispatch stops near 100%.
          action: Check that outputs are being delivered and dropped, or give the node more room.

      - alert: CarouselBytesPerMountFalling
        expr: |
          sum by (job) (increase(carousel_tape_read_bytes_total[6h]))
            / (sum by (job) (increase(carousel_tape_mounts_total[6h])) >= 10)
          < 0.5 * sum by (job) (increase(carousel_tape_read_bytes_total[3d]))
            / sum by (job) (increase(carousel_tape_mounts_total[3d]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A mount now yields under half of what it did over the last 3 days.
          action: carousel status

      - alert: CarouselStorageNodeMissing
        expr: |
          max by (job, node) (
            carousel_storage_state{state=~"away|written_off"}
            or last_over_time(carousel_storage_state{state=~"away|written_off"}[2m])
              unless on (job) carousel_storage_state
          ) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Storage node {{ $labels.node }} is out of reach.
          action: carousel status

      # These two go by the alarms, since only 200 campaigns have figures of their own.
      - alert: CarouselOutputsLost
        expr: |
          max by (job, campaign) (label_replace(
            max_over_time(carousel_alarm{kind="outputs_lost"}[2m]),
            "campaign", "$1", "subject", "(.*)"
          ))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.campaign }} has committed outputs with no good copy left."
          action: "`carousel outputs` names them, and `carousel redo` runs their tasks again."

      - alert: CarouselOutputsOutOfReach
        expr: |
          max by (job, campaign) (label_replace(
            max_over_time(carousel_alarm{kind="outputs_stranded"}[2m]),
            "campaign", "$1", "subject", "(.*)"
          ))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.campaign }} has committed outputs that cannot be read now."
          action: carousel status names the storage nodes to bring back, or to declare destroyed.
