# Prometheus alert rules. Scrape /metrics/cluster of one node as docs/operators/watching.md says, or /metrics of every node.
# Some site is away most weeks and Cobble copes, so `critical` is kept for what needs a person today.
groups:
  - name: cobble
    rules:
      # A cut-off site sees no quorum either, but that is CobbleSiteAway. Only nodes that hear another site are believed.
      - alert: CobbleNoQuorum
        expr: max(cobble_partitions{state="unavailable"} and on (instance) (sum by (instance) (cobble_link_up) > 0)) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have no quorum. Run `cobble doctor`."
      - alert: CobbleAllSitesCutOff
        expr: max(cobble_link_up) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No node that Prometheus can reach hears another site."
      - alert: CobbleBlocksEndangered
        expr: sum(cobble_blocks_endangered) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} blocks have at most one copy in reach. Stop no node, and bring back any that is away."
      - alert: CobbleDiskSetAside
        expr: cobble_disk_set_aside == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} has failed or is full."
      - alert: CobbleCapacityNearlyUsed
        expr: cobble_stored_bytes / (cobble_capacity_bytes > 0) > 0.9
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its capacity. Add nodes or disks."

      - alert: CobbleSiteAway
        expr: avg by (to) (cobble_link_up) < 0.5
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.to }} has been away for half a day. Ask someone there to check the power and the router."
      - alert: CobbleNodeAway
        expr: min(cobble_nodes_away) > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes have been away for a day. `cobble status` names them."
      - alert: CobbleRequestsFailing
        expr: sum by (instance) (rate(cobble_s3_requests_total{status=~"500|503|507"}[10m])) / sum by (instance) (rate(cobble_s3_requests_total[10m])) > 0.01
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests to {{ $labels.instance }} fail."
      - alert: CobbleDiskNearlyFull
        expr: cobble_disk_free_bytes < 1e9 or cobble_disk_free_bytes < cobble_disk_used_bytes / 9
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} has only {{ $value | humanize }}B free."
      - alert: CobbleSlowDisk
        expr: cobble_sync_seconds > 0.3
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A synced write takes {{ $value | humanizeDuration }} on {{ $labels.instance }}. Check its disk."
      - alert: CobbleWrongClock
        expr: abs(cobble_clock_offset_seconds) > 10
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."
      - alert: CobbleRepairStalled
        expr: cobble_blocks_missing > 0 and min_over_time(cobble_blocks_missing[6h]) >= cobble_blocks_missing offset 6h > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} blocks, and no fewer than six hours ago."
      - alert: CobbleCopiesLate
        expr: cobble_late_copy_seconds > 6 * 3600
        labels: { severity: warning }
        annotations:
          summary: "Some data has had only two copies for hours, because {{ $labels.instance }} has yet to fetch the third."
      - alert: CobbleCertificateRunningOut
        expr: cobble_certificate_running_out > 0
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "A certificate of {{ $labels.instance }} has not been renewed in time. `cobble doctor` says which, and why."
      - alert: CobbleWrongDelegation
        expr: max(cobble_delegation_problems) > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} name servers are missing, wrong or silent in the parent zone. See `cobble name`."
      - alert: CobbleSettingsDiffer
        expr: min(cobble_s3_settings_digest) != max(cobble_s3_settings_digest)
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Nodes have different S3 settings. `cobble doctor` names them."
