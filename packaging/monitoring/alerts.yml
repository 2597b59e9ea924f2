# Prometheus alert rules. They expect the scrape job to be named "epochfs".
# Cluster-wide gauges are current only on the map leader.
groups:
  - name: epochfs
    rules:
      - alert: EpochfsNoMapLeader
        expr: absent(epochfs_map_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No map server is the leader. Start a majority of the etcd members and a map server."
      - alert: EpochfsProcessDown
        expr: up{job="epochfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it."
      - alert: EpochfsHealthError
        expr: epochfs_cluster_health == 2 and on (instance) (epochfs_map_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some data or shard is unavailable. Run epochfs status."
      - alert: EpochfsGroupsDegraded
        expr: epochfs_cluster_groups_degraded > 0 and on (instance) (epochfs_map_leader == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replica groups have fewer than three copies. Run epochfs status."
      - alert: EpochfsPoolFull
        expr: epochfs_pool_full == 1 and on (instance) (epochfs_map_leader == 1)
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "Pool {{ $labels.pool }} is full. Delete files, run epochfs pool set-quota, or add nodes."
      - alert: EpochfsPoolNearlyFull
        expr: epochfs_pool_used_bytes / (epochfs_pool_quota_bytes > 0) >= 0.75 and on (instance) (epochfs_map_leader == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} has used {{ $value | humanizePercentage }} of its quota."
      - alert: EpochfsNodeNearlyFull
        expr: epochfs_storage_used_bytes / (epochfs_storage_used_bytes + epochfs_storage_available_bytes > 0) >= 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its space for file data. Add nodes or delete files."
      - alert: EpochfsDamagedSegments
        expr: epochfs_storage_damaged_segments > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has damaged records that are not repaired. Check its disk."
      - alert: EpochfsConsumerLagging
        expr: max by (shard) (epochfs_feed_lag_records) > 1000000
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A consumer is {{ $value }} records behind on shard {{ $labels.shard }}. Run epochfs feed list."
      - alert: EpochfsGrantsHeld
        expr: epochfs_client_held_operations > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for a map epoch. Check its connection to the servers."
      - alert: EpochfsFrequentEvictions
        expr: sum(increase(epochfs_map_evictions_total[10m])) > 100
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} clients were evicted in 10 minutes. Check the network and the load of the clients."
      - alert: EpochfsSlowDisk
        expr: histogram_quantile(0.99, rate(epochfs_storage_commit_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizeDuration }} for a sync at p99. Check its disk."
      - alert: EpochfsSnapshotsFailing
        expr: sum(increase(epochfs_snapshot_failed_attempts_total[15m])) >= 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Attempts to take a snapshot keep failing. Run epochfs status."
