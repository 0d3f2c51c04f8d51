# Run with: promtool test rules monitoring/alerts_test.yml
# Each case is healthy for 2 minutes and then has one fault, which must raise exactly the listed alerts.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: encoder stops while a standby has input
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_input_present{instance="a"}', values: 1x24 0x24}
      - {series: 'braidcast_publisher_input_present{instance="b"}', values: 1x49}
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 0+5x24 120x24}
      - {series: 'braidcast_publisher_published_segments_total{instance="b"}', values: 0x49}
    promql_expr_test:
      - &no_alerts
        expr: count by (alertname, instance, stream) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastInputLost", instance="a"}', value: 1}
          - {labels: '{alertname="BraidcastNothingPublished"}', value: 1}

  - name: holders fail, and a standby has none
    interval: 5s
    input_series:
      - &publishing {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 1+5x49}
      - {series: 'braidcast_publisher_active{instance="a"}', values: 1x49}
      - {series: 'braidcast_publisher_holders{instance="a"}', values: 5x24 2x24}
      - {series: 'braidcast_publisher_published_segments_total{instance="b"}', values: 7x49}
      - {series: 'braidcast_publisher_active{instance="b"}', values: 0x49}
      - {series: 'braidcast_publisher_holders{instance="b"}', values: 0x49}
      - {series: 'braidcast_publisher_live_seeders{instance="c"}', values: 3x24 2x24}
      - {series: 'up{job="braidcast", instance="d"}', values: 1x24 0x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastTooFewHolders", instance="a"}', value: 1}
          - {labels: '{alertname="BraidcastTooFewHolders", instance="c"}', value: 1}
          - {labels: '{alertname="BraidcastProcessDown", instance="d"}', value: 1}

  - name: a seeder fills, loses packets, and its viewers skip
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_server_committed_bytes_per_second{instance="a"}', values: 95x49}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="a"}', values: 100x49}
      - {series: 'braidcast_seeder_registered{instance="s"}', values: 1x49}
      - {series: 'braidcast_server_committed_bytes_per_second{instance="s"}', values: 80x24 88x24}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="s"}', values: 100x49}
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="s"}', values: 0.01x24 0.05x24}
      - {series: 'braidcast_seeder_reported_played_segments_total{instance="s"}', values: 0+10000x49}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{instance="s"}', values: 0+1x24 24+50x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederNearCap", instance="s"}', value: 1}
          - {labels: '{alertname="BraidcastSeederLinkLossy", instance="s"}', value: 1}
          - {labels: '{alertname="BraidcastViewersSkipping"}', value: 1}

  - name: a large healthy stream masks neither a stopped, a dead nor a skipping one
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_published_segments_total{stream="large"}', values: 1+5x49}
      - {series: 'braidcast_seeder_reported_played_segments_total{stream="large"}', values: 0+1000000x49}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{stream="large"}', values: 0x49}
      - {series: 'braidcast_publisher_published_segments_total{stream="stopped"}', values: 0+5x24 120x24}
      - {series: 'braidcast_publisher_published_segments_total{job="braidcast", stream="dead"}', values: 0+5x24 stale}
      - {series: 'up{job="braidcast", stream="dead"}', values: 1x24 0x24}
      - {series: 'braidcast_publisher_published_segments_total{stream="small"}', values: 1+5x49}
      - {series: 'braidcast_seeder_reported_played_segments_total{stream="small"}', values: 0+100x49}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{stream="small"}', values: 0x24 0+10x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastNothingPublished", stream="stopped"}', value: 1}
          - {labels: '{alertname="BraidcastNothingPublished", stream="dead"}', value: 1}
          - {labels: '{alertname="BraidcastProcessDown", stream="dead"}', value: 1}
          - {labels: '{alertname="BraidcastViewersSkipping", stream="small"}', value: 1}

  - name: all targets vanish
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_published_segments_total', values: 0+5x24 stale}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastNothingPublished"}', value: 1}

  - name: one audience is cut off, one loses all seeders, one shrinks by a third, and two viewers leave
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_published_segments_total{stream="cut"}', values: 1+5x49}
      - {series: 'braidcast_publisher_published_segments_total{stream="dead"}', values: 1+5x49}
      - {series: 'braidcast_publisher_published_segments_total{stream="shrinking"}', values: 1+5x49}
      - {series: 'braidcast_publisher_published_segments_total{stream="tiny"}', values: 1+5x49}
      - {series: 'braidcast_seeder_stream_viewers{stream="cut"}', values: 100x24 0x24}
      - {series: 'braidcast_seeder_stream_viewers{stream="dead"}', values: 100x24 stale}
      - {series: 'braidcast_seeder_stream_viewers{stream="shrinking"}', values: 120x24 80x24}
      - {series: 'braidcast_seeder_stream_viewers{stream="tiny"}', values: 2x24 0x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastAudienceDropped", stream="cut"}', value: 1}
          - {labels: '{alertname="BraidcastAudienceDropped", stream="dead"}', value: 1}

  - name: viewers wait although a seeder that they cannot reach is idle, until capacity is added
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_publisher_stream_bytes_per_second{instance="a"}', values: 500x49}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+10x49}
      - {series: 'braidcast_seeder_refused_retries_total{instance="s"}', values: 0x24 1+1x11 12x12}
      - {series: 'braidcast_seeder_available_bytes_per_second{instance="s"}', values: 900x24 200x11 900x12}
      - {series: 'braidcast_seeder_available_bytes_per_second{instance="t"}', values: 9000x49}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastViewersRefused"}', value: 1}
      - {<<: *no_alerts, eval_time: 4m}

  - name: a seeder runs out of CPU, refuses viewers and later sheds some
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+100x49}
      - {series: 'braidcast_seeder_refused_retries_total{instance="s"}', values: 0x24 100+100x9 1000x14}
      - {series: 'braidcast_seeder_shed_connections_total{instance="s"}', values: 0x43 5x5}
      - {series: 'braidcast_seeder_cpu_utilization_ratio{instance="s"}', values: 0.7x24 0.9x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 2m50s
        exp_samples:
          - {labels: '{alertname="BraidcastViewersRefused"}', value: 1}
          - {labels: '{alertname="BraidcastSeederNearCap", instance="s"}', value: 1}
      - <<: *no_alerts
        eval_time: 3m30s
        exp_samples:
          - {labels: '{alertname="BraidcastSeederNearCap", instance="s"}', value: 1}
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastViewersRefused"}', value: 1}
          - {labels: '{alertname="BraidcastSeederNearCap", instance="s"}', value: 1}

  - name: viewers reach or hear only some healthy seeders
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_viewer_connections{instance="used"}', values: 100x49}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="used"}', values: 0+50x49}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="used"}', values: 100x49}
      - {series: 'braidcast_healthy{instance="used"}', values: 1x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="blocked"}', values: 100x24 0x24}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="blocked"}', values: 0+50x24 1200x24}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="blocked"}', values: 100x49}
      - {series: 'braidcast_healthy{instance="blocked"}', values: 1x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="unheard"}', values: 100x24 0x24}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="unheard"}', values: 0+50x49}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="unheard"}', values: 100x49}
      - {series: 'braidcast_healthy{instance="unheard"}', values: 1x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="misadvertised"}', values: _x25 0x24}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="misadvertised"}', values: _x25 0x24}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="misadvertised"}', values: 100x49}
      - {series: 'braidcast_healthy{instance="misadvertised"}', values: 1x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="restarted"}', values: 100x24 0x24}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="restarted"}', values: 0+50x24 0+50x24}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="restarted"}', values: 100x49}
      - {series: 'braidcast_healthy{instance="restarted"}', values: 1x49}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederUnreachable", instance="blocked"}', value: 1}
          - {labels: '{alertname="BraidcastSeederUnreachable", instance="unheard"}', value: 1}
          - {labels: '{alertname="BraidcastSeederUnreachable", instance="misadvertised"}', value: 1}

  - name: a lossy link is repaired
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="s"}', values: 0x24 0.1x11 0x12}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederLinkLossy", instance="s"}', value: 1}
      - {<<: *no_alerts, eval_time: 3m30s}

  - name: a segment is discarded, a process is unhealthy, and two streams share their labels
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_publisher_unpublished_segments_total{instance="a"}', values: 0x40 1x8}
      - {series: 'braidcast_healthy{instance="s"}', values: 1x24 0x24}
      - {series: 'braidcast_seeder_key_fingerprint{instance="s"}', values: 7x49}
      - {series: 'braidcast_seeder_key_fingerprint{instance="t"}', values: 7x24 8x24}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastSegmentsUnpublished", instance="a"}', value: 1}
          - {labels: '{alertname="BraidcastProcessUnhealthy", instance="s"}', value: 1}
          - {labels: '{alertname="BraidcastStreamsMixed"}', value: 1}

  - name: Prometheus has just started, and then finds no target
    promql_expr_test:
      - <<: *no_alerts
        eval_time: 25s
      - <<: *no_alerts
        eval_time: 30s
        exp_samples: [{labels: '{alertname="BraidcastNothingPublished"}', value: 1}]

  - name: with a scrape interval of 15 s, a stream stops after 6 minutes, and its viewers skip
    interval: 15s
    input_series:
      - {series: 'up{job="braidcast", instance="a"}', values: 1x48}
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 9+15x24 369x24}
      - {series: 'braidcast_seeder_reported_played_segments_total{instance="s"}', values: 0+150x24 3600x24}
      - {series: 'braidcast_seeder_stream_viewers{instance="s"}', values: 10x24 0x24}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{instance="s"}', values: 0x24 9+9x24}
    promql_expr_test: &stops_after_6m
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[6m])', eval_time: 6m, exp_samples: []}
      - <<: *no_alerts
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="BraidcastNothingPublished"}', value: 1}
          - {labels: '{alertname="BraidcastAudienceDropped"}', value: 1}
          - {labels: '{alertname="BraidcastViewersSkipping"}', value: 1}

  - name: with a scrape interval of 60 s, a stream stops after 6 minutes, and its viewers skip
    interval: 60s
    input_series:
      - {series: 'up{job="braidcast", instance="a"}', values: 1x12}
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 9+60x6 369x6}
      - {series: 'braidcast_seeder_reported_played_segments_total{instance="s"}', values: 0+600x6 3600x6}
      - {series: 'braidcast_seeder_stream_viewers{instance="s"}', values: 10x6 0x6}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{instance="s"}', values: 0x6 9+9x6}
    promql_expr_test: *stops_after_6m

  - name: with a scrape interval of 120 s, a stream stops after 6 minutes, and its viewers skip
    interval: 120s
    input_series:
      - {series: 'up{job="braidcast", instance="a"}', values: 1x6}
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 9+120x3 369x3}
      - {series: 'braidcast_seeder_reported_played_segments_total{instance="s"}', values: 0+1200x3 3600x3}
      - {series: 'braidcast_seeder_stream_viewers{instance="s"}', values: 10x3 0x3}
      - {series: 'braidcast_seeder_reported_skipped_segments_total{instance="s"}', values: 0x3 9+9x3}
    promql_expr_test: *stops_after_6m

  - name: a fifth of one seeder's viewers are cut off, and all have left another's link, which is still lossy
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_viewer_connections{instance="s"}', values: 100x40 80x8}
      - {series: 'braidcast_seeder_timed_out_connections_total{instance="s"}', values: 0x20 3x19 23x8}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="s"}', values: 100x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="t"}', values: 100x28 0x20}
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="t"}', values: 0x24 0.1x3 0x20}
      - {series: 'braidcast_seeder_probe_loss{instance="t"}', values: 0x24 1x24}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="t"}', values: 100x49}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastViewersCutOff", instance="s"}', value: 1}
          - {labels: '{alertname="BraidcastSeederLinkLossy", instance="t"}', value: 1}

  - name: all viewers have left a link whose loss the seeder's own probes do not see
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="s"}', values: 0x24 0.2x6 0x17}
      - {series: 'braidcast_seeder_probe_loss{instance="s"}', values: 0x49}
      - {series: 'braidcast_healthy{instance="s"}', values: 1x49}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+5x49}
      - {series: 'braidcast_seeder_viewer_connections{instance="s"}', values: 100x30 0x18}
      - {series: 'braidcast_seeder_viewer_connections{instance="t"}', values: 100x30 200x18}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="s"}', values: 1000x49}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="t"}', values: 1000x49}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederAvoided", instance="s"}', value: 1}

  - name: viewers return after a loss, and then the Hellos stop
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 1+5x84}
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="s"}', values: 0x24 0.2x6 0x52}
      - {series: 'braidcast_seeder_probe_loss{instance="s"}', values: 0x84}
      - {series: 'braidcast_healthy{instance="s"}', values: 1x84}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+5x60 300x23}
      - {series: 'braidcast_seeder_viewer_connections{instance="s"}', values: 100x30 0x8 100x20 0x23}
      - {series: 'braidcast_seeder_viewer_connections{instance="t"}', values: 100x30 200x8 100x20 200x23}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="s"}', values: 1000x84}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="t"}', values: 1000x84}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederLinkLossy", instance="s"}', value: 1}
      - {<<: *no_alerts, eval_time: 5m}
      - <<: *no_alerts
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederUnreachable", instance="s"}', value: 1}

  - name: viewers return after a loss, and 7 minutes later all leave while the Hellos continue
    interval: 5s
    input_series:
      - {series: 'braidcast_publisher_published_segments_total{instance="a"}', values: 1+5x132}
      - {series: 'braidcast_seeder_reported_excess_loss_ratio{instance="s"}', values: 0x24 0.2x6 0x100}
      - {series: 'braidcast_seeder_probe_loss{instance="s"}', values: 0x132}
      - {series: 'braidcast_healthy{instance="s"}', values: 1x132}
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+5x132}
      - {series: 'braidcast_seeder_viewer_connections{instance="s"}', values: 100x30 0x8 100x75 0x16}
      - {series: 'braidcast_seeder_viewer_connections{instance="t"}', values: 100x30 200x8 100x75 200x16}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="s"}', values: 1000x132}
      - {series: 'braidcast_server_capacity_bytes_per_second{instance="t"}', values: 1000x132}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastSeederLinkLossy", instance="s"}', value: 1}
      - {<<: *no_alerts, eval_time: 9m}
      - <<: *no_alerts
        eval_time: 10m30s
        exp_samples:
          - {labels: '{alertname="BraidcastSeederUnreachable", instance="s"}', value: 1}

  - name: one isolated seeder gets and refuses all Hellos of a settled audience
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_viewer_hellos_total{instance="s"}', values: 0+50x49}
      - {series: 'braidcast_seeder_refused_hellos_total{instance="s"}', values: 0+50x49}
      - {series: 'braidcast_seeder_available_bytes_per_second{instance="s"}', values: 0x49}
      - {series: 'braidcast_seeder_available_bytes_per_second{instance="t"}', values: 100000000x49}
      - {series: 'braidcast_seeder_available_bytes_per_second{instance="u"}', values: 100000000x49}
    promql_expr_test:
      - *no_alerts

  - name: one viewer is refused once
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_refused_retries_total{instance="s"}', values: 0x24 3x24}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[4m])', eval_time: 4m, exp_samples: []}

  - name: with a scrape interval of 60 s, viewers wait for 2 minutes
    interval: 60s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_refused_retries_total{instance="s"}', values: 0 0 0 15 30 30 30}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m30s
        exp_samples:
          - {labels: '{alertname="BraidcastViewersRefused"}', value: 1}
      - {<<: *no_alerts, eval_time: 5m}

  - name: the default stream stops and loses its audience beside a named stream with short segments
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_reported_played_segments_total{instance="s"}', values: 0+600x24 14800+400x24}
      - {series: 'braidcast_seeder_stream_live{instance="s"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="s"}', values: 1x24 5+5x24}
      - {series: 'braidcast_seeder_stream_viewers{instance="s"}', values: 40x24 0x24}
      - {series: 'braidcast_seeder_stream_live{instance="s", stream_name="short"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_viewers{instance="s", stream_name="short"}', values: 8x49}
    promql_expr_test:
      - *no_alerts
      - <<: *no_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="BraidcastStreamStopped"}', value: 1}
          - {labels: '{alertname="BraidcastAudienceDropped"}', value: 1}

  - name: named streams fail beside a healthy one and one that has ended
    interval: 5s
    input_series:
      - *publishing
      - {series: 'braidcast_seeder_stream_live{instance="s", stream_name="stopped"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="s", stream_name="stopped"}', values: 0+5x49}
      # This seeder has restarted, and knows of no segment.
      - {series: 'braidcast_seeder_stream_live{instance="t", stream_name="stopped"}', values: 0x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="t", stream_name="stopped"}', values: 0x49}
      - {series: 'braidcast_seeder_stream_live{instance="s", stream_name="ended"}', values: 0x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="s", stream_name="ended"}', values: 0+5x49}
      - {series: 'braidcast_seeder_stream_live{instance="s", stream_name="large"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="s", stream_name="large"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_segment_age_seconds{instance="t", stream_name="large"}', values: 0+5x49}
      - {series: 'braidcast_seeder_stream_viewers{instance="s", stream_name="large"}', values: 100000x49}
      - {series: 'braidcast_seeder_stream_played_segments_total{instance="s", stream_name="large"}', values: 0+500000x49}
      - {series: 'braidcast_seeder_stream_skipped_segments_total{instance="s", stream_name="large"}', values: 0+10x49}
      - {series: 'braidcast_seeder_stream_viewers{instance="s", stream_name="small"}', values: 30x49}
      - {series: 'braidcast_seeder_stream_played_segments_total{instance="s", stream_name="small"}', values: 0+140x49}
      - {series: 'braidcast_seeder_stream_skipped_segments_total{instance="s", stream_name="small"}', values: 0+10x49}
      - {series: 'braidcast_seeder_stream_excess_rate{instance="s", stream_name="small"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_refused{instance="s", stream_name="new"}', values: 1x49}
      - {series: 'braidcast_seeder_stream_refused{instance="s", stream_name="small"}', values: 0x49}
    promql_expr_test:
      - expr: 'sum by (alertname, stream_name) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="BraidcastStreamStopped", stream_name="stopped"}', value: 1}
          - {labels: '{alertname="BraidcastStreamViewersSkipping", stream_name="small"}', value: 1}
          - {labels: '{alertname="BraidcastStreamRateExcess", stream_name="small"}', value: 1}
          - {labels: '{alertname="BraidcastStreamRefused", stream_name="new"}', value: 1}
