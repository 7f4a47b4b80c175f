# Example Prometheus rules, for the scrape jobs "windlass" (database nodes) and "windlass-store".
groups:
  - name: windlass
    rules:
      - alert: WindlassNodeNotReady
        expr: up{job="windlass"} == 0 or windlass_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot reach the store"

      - alert: WindlassCertificateExpires
        expr: 'min by (job, instance) ({__name__=~"windlass_.*tls_certificate_expiry_seconds"}) < time() + 14 * 86400'
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within two weeks; replace its files"

      - alert: WindlassWritesFailing
        expr: |
          sum(rate(windlass_http_requests_total{kind="write",status=~"5.."}[5m]))
            / sum(rate(windlass_http_requests_total{kind="write"}[5m])) > 0.01
        for: 5m
        annotations:
          summary: Over 1% of writes must be resent, so the agents' buffers are filling

      - alert: WindlassWritesRefused
        expr: sum(rate(windlass_http_requests_total{kind="write",status=~"4.."}[5m])) > 0
        for: 15m
        annotations:
          summary: Some agent keeps sending lines that are dropped; its own log names them

      - alert: WindlassSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (le) (rate(windlass_http_write_seconds_bucket[5m]))) > 1
        for: 10m
        annotations:
          summary: The p99 of writes is over a second; Telegraf gives up at five

      - alert: WindlassQueriesFailing
        expr: |
          sum by (instance) (rate(windlass_http_requests_total{kind="query",status=~"5.."}[5m]))
            / sum by (instance) (rate(windlass_http_requests_total{kind="query"}[5m])) > 0.01
        for: 5m
        annotations:
          summary: "Over 1% of queries fail at {{ $labels.instance }}; windlass_build_info shows its release"

      - alert: WindlassSlowQueries
        expr: histogram_quantile(0.9, sum by (le) (rate(windlass_http_query_seconds_bucket[5m]))) > 2
        for: 10m
        annotations:
          summary: A tenth of queries take over two seconds; see `windlass queries list`

      - alert: WindlassNearOverload
        expr: avg_over_time(windlass_room_percent[5m]) < 30
        annotations:
          summary: "{{ $labels.instance }} will soon shed load; add nodes or raise --memory"

      - alert: WindlassNodeKeepsBeingEvicted
        expr: increase(windlass_evictions_total[30m]) > 2
        annotations:
          summary: "{{ $labels.instance }} keeps pausing or losing its network"

      - alert: WindlassNodeSidelined
        expr: max(windlass_sidelined_nodes) > 0
        for: 5m
        annotations:
          summary: A node is silent, loses packets or lacks the store, and the others have its work; see off_duty in /api/cluster

      - alert: WindlassCompactionBehind
        expr: windlass_compaction_backlog > 0 and deriv(windlass_compaction_backlog[1h]) > 0
        for: 2h
        annotations:
          summary: "Segments pile up on {{ $labels.instance }}, which slows queries"

      - alert: WindlassUpgradeUnfinished
        expr: max(windlass_supported_level) > max(windlass_committed_level)
        for: 7d
        annotations:
          summary: An upgrade was never finished; see `windlass upgrade status`

      - alert: WindlassReleaseDoubted
        expr: max(windlass_release_doubted) == 1
        for: 1m
        annotations:
          summary: The newest release looks bad; see `windlass upgrade status`

  - name: windlass-store
    rules:
      - alert: WindlassStoreProcessDown
        expr: up{job="windlass-store"} == 0 or windlass_store_process_level == 0
        for: 1m
        annotations:
          summary: A store process is down; restart no other until it is back

      - alert: WindlassObjectDamaged
        expr: windlass_damaged_objects > 0
        for: 1m
        annotations:
          summary: "A shard of {{ $labels.instance }} lacks an object; run windlass verify"

      - alert: WindlassStoreDiskFilling
        expr: windlass_store_free_bytes < 5e9
        annotations:
          summary: "{{ $labels.instance }} has under 5 GB free"

      - alert: WindlassStoreDiskDamaged
        expr: increase(windlass_store_damaged_chunks_total[1h]) > 0 or increase(windlass_store_damaged_files_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} read damaged data from its disk"

      - alert: WindlassStoreObjectLost
        expr: windlass_store_lost_chunks > 0
        for: 1m
        annotations:
          summary: "No replica has some object intact; the log of {{ $labels.instance }} names it"

      - alert: WindlassStoreGroupWaits
        expr: windlass_store_needs_operator > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} cannot start a group; its /ready says why"

      - alert: WindlassStandbyLags
        expr: windlass_standby_lag_seconds > 30
        for: 1m
        annotations:
          summary: "The standby site is behind, as {{ $labels.instance }} sees it; `windlass standby status` there says why"

      - alert: WindlassSiteSuperseded
        expr: windlass_superseded > 0
        annotations:
          summary: "The standby of {{ $labels.instance }} has been promoted; run `windlass standby rejoin` within the undo window"

      - alert: WindlassCatalogDamaged
        expr: windlass_catalog_damaged > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} cannot repair the catalog's checkpoint; its log names the objects"

      - alert: WindlassStoreZonesShared
        expr: windlass_store_crowded_groups > 0
        for: 6h
        annotations:
          summary: Some groups have two replicas in one zone, and would stop with it

      - alert: WindlassStoreUnderReplicated
        expr: windlass_store_wanted_chunks > 0
        for: 30m
        annotations:
          summary: "{{ $labels.instance }} still lacks data that it should hold"

      - alert: WindlassPastShortened
        expr: increase(windlass_past_shortenings_total[1h]) > 0
        annotations:
          summary: "The store lacks room for the past, so restores and undeletes reach back less far than --undo-window"
      - alert: WindlassSegmentStoreAway
        expr: windlass_segment_store_silence_seconds > 60
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} gets no answer from the segment store; its writes stop at --segment-backlog"
