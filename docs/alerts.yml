# Example Prometheus rules, for a scrape job named "windlass" that covers the database nodes.
groups:
  - name: windlass
    rules:
      - alert: WindlassNodeNotReady
        expr: up{job="windlass"} == 0 or windlass_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot reach the store"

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

      - alert: WindlassNearOverload
        expr: avg_over_time(windlass_request_bytes[5m]) / windlass_request_limit_bytes > 0.7
        annotations:
          summary: "{{ $labels.instance }} will soon shed load; add nodes or raise --memory"

      - alert: WindlassNodeKeepsBeingEvicted
        expr: increase(windlass_evictions_total[30m]) > 2
        annotations:
          summary: "{{ $labels.instance }} keeps pausing or losing its network"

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
