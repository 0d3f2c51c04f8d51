# Prometheus rules. docs/runbook.md says what to do about each alert.
# If there are several pools, each target needs a `stream` label that names its pool. Seeders tell the named streams of one
# pool apart by the label `stream_name`.
# They hold for scrape intervals of up to 2 minutes: where a range has too few samples, the latest ones replace it.
groups:
  - name: braidcast
    interval: 5s
    rules:
      - record: instance:braidcast_publisher_published_segments:rate15s
        expr: >-
          rate(braidcast_publisher_published_segments_total[15s])
          or irate(braidcast_publisher_published_segments_total[5m]) and braidcast_publisher_published_segments_total
      - record: instance:braidcast_publishing:timestamp_seconds
        expr: >-
          time() + 0 * braidcast_publisher_published_segments_total
          and instance:braidcast_publisher_published_segments:rate15s > 0
      - record: instance:braidcast_last_publishing:timestamp_seconds
        expr: topk by (stream) (1, max_over_time(instance:braidcast_publishing:timestamp_seconds[150s]))
      - record: instance:braidcast_publisher_unpublished_segments:rate1m
        expr: >-
          rate(braidcast_publisher_unpublished_segments_total[1m])
          or irate(braidcast_publisher_unpublished_segments_total[5m]) and braidcast_publisher_unpublished_segments_total
      - record: instance:braidcast_seeder_refused_retries:rate15s
        expr: >-
          rate(braidcast_seeder_refused_retries_total[15s])
          or irate(braidcast_seeder_refused_retries_total[5m]) and braidcast_seeder_refused_retries_total
      - record: instance:braidcast_seeder_reported_played_segments:rate1m
        expr: >-
          rate(braidcast_seeder_reported_played_segments_total[1m])
          or irate(braidcast_seeder_reported_played_segments_total[5m]) and braidcast_seeder_reported_played_segments_total
      - record: instance:braidcast_seeder_reported_skipped_segments:rate1m
        expr: >-
          rate(braidcast_seeder_reported_skipped_segments_total[1m])
          or irate(braidcast_seeder_reported_skipped_segments_total[5m]) and braidcast_seeder_reported_skipped_segments_total
      - record: instance:braidcast_seeder_shed_connections:rate30s
        expr: >-
          rate(braidcast_seeder_shed_connections_total[30s])
          or irate(braidcast_seeder_shed_connections_total[5m]) and braidcast_seeder_shed_connections_total
      - record: instance:braidcast_seeder_viewer_hellos:rate30s
        expr: >-
          rate(braidcast_seeder_viewer_hellos_total[30s])
          or irate(braidcast_seeder_viewer_hellos_total[5m]) and braidcast_seeder_viewer_hellos_total
      - record: instance:braidcast_seeder_timed_out_connections:rate1m
        expr: >-
          rate(braidcast_seeder_timed_out_connections_total[1m])
          or irate(braidcast_seeder_timed_out_connections_total[5m]) and braidcast_seeder_timed_out_connections_total
      # The audience. Seeders derive it from the reported segments, whose duration differs among streams.
      - record: stream:braidcast_viewers:avg30s
        expr: sum by (stream) (avg_over_time(braidcast_seeder_stream_viewers[30s]) or braidcast_seeder_stream_viewers)
      - record: stream:braidcast_viewer_connections:sum
        expr: sum by (stream) (braidcast_seeder_viewer_connections)
      # The connections that a seeder would have if they followed capacity.
      - record: instance:braidcast_expected_connections:count
        expr: >-
          (braidcast_server_capacity_bytes_per_second and braidcast_seeder_viewer_connections)
          * on (stream) group_left ()
          (sum by (stream) (braidcast_seeder_viewer_connections)
           / sum by (stream) (braidcast_server_capacity_bytes_per_second and braidcast_seeder_viewer_connections))
      # The time since which a seeder has almost no Hellos, if it expects enough viewers for that to show a fault.
      - record: instance:braidcast_hellos_absent:timestamp_seconds
        expr: >-
          (instance:braidcast_hellos_absent:timestamp_seconds or time() + 0 * braidcast_seeder_viewer_hellos_total)
          and 30 * instance:braidcast_seeder_viewer_hellos:rate30s
              < 0.01 * (instance:braidcast_expected_connections:count >= 5)
      - record: stream:braidcast_cyclic_probes:rate10m
        expr: sum by (stream) (rate(braidcast_seeder_cyclic_probes_total[10m]))
      # The viewers' candidates, which include stopped seeders. Until viewers report more, it assumes the running ones.
      - record: stream:braidcast_probe_candidates:count
        expr: >-
          sum by (stream) (rate(braidcast_seeder_cyclic_probe_candidates_total[10m]))
          / stream:braidcast_cyclic_probes:rate10m
          > clamp_max(count by (stream) (braidcast_seeder_viewer_connections), 60)
          or clamp_max(count by (stream) (braidcast_seeder_viewer_connections), 60)
      - record: instance:braidcast_connections_before_hellos_absent:count
        expr: >-
          (instance:braidcast_connections_before_hellos_absent:count
           or 0 * instance:braidcast_hellos_absent:timestamp_seconds
              + on (stream) group_left () max_over_time(stream:braidcast_viewer_connections:sum[10m]))
          and instance:braidcast_hellos_absent:timestamp_seconds
      # That absence, once it has lasted for a probe cycle. A viewer probes its candidates, except for about 4 senders,
      # round-robin at a mean interval below 3 s. Viewers that joined together do so in phase. Browsers probe only their
      # spare sessions, so the cycle shows nothing if under about 4% of the viewers are others. They probe at random when
      # they join, so the absence also counts once the pool has gained 20 connections for each seeder.
      - record: instance:braidcast_hellos_overdue:seconds
        expr: >-
          time() - instance:braidcast_hellos_absent:timestamp_seconds
          >= on (stream) group_left () 3 * (stream:braidcast_probe_candidates:count - 4)
          unless on (stream) 30 * stream:braidcast_cyclic_probes:rate10m < 0.1 * stream:braidcast_viewer_connections:sum
          or time() - instance:braidcast_hellos_absent:timestamp_seconds
          and instance:braidcast_connections_before_hellos_absent:count
              <= on (stream) group_left () max_over_time(stream:braidcast_viewer_connections:sum[10m])
                                           - 20 * count by (stream) (braidcast_seeder_viewer_connections)
      # Viewers retry a seeder that they have left, which must not end its alert. While one fires, this is the lowest
      # count of the last 15 s, or of the last two samples. Otherwise it is the current count.
      - record: instance:braidcast_persistent_connections:count
        expr: >-
          (min_over_time(braidcast_seeder_viewer_connections[15s])
           and count_over_time(braidcast_seeder_viewer_connections[15s]) > 1
           or braidcast_seeder_viewer_connections - clamp_min(idelta(braidcast_seeder_viewer_connections[5m]), 0))
          and on (instance) ALERTS{alertname=~"BraidcastSeeder(LinkLossy|Avoided|Unreachable)", alertstate="firing"}
          or braidcast_seeder_viewer_connections

      - alert: BraidcastInputLost
        expr: braidcast_publisher_input_present == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Publisher {{ $labels.instance }} has no input from the encoder"
      # A dead process has no metrics, so any target shows that a stream exists. Once one has been scraped twice, the
      # publisher has been scraped too, but may have no rate yet. Another publisher, or a target that was down, may have
      # taken over until a later scrape of it shows otherwise. The 10 s cover one evaluation and the takeover.
      - alert: BraidcastNothingPublished
        expr: >-
          group by (stream) (count_over_time(up{job=~"braidcast.*"}[5m]) > 1 and up
                             or count_over_time(braidcast_healthy[5m]) > 1 and braidcast_healthy
                             or instance:braidcast_publisher_published_segments:rate15s)
          unless sum by (stream) (instance:braidcast_publisher_published_segments:rate15s
                                  or braidcast_publisher_published_segments_total) > 0
          unless min by (stream) ((timestamp(braidcast_publisher_published_segments_total)
                                   or timestamp(up{job=~"braidcast.*"}) and up == 0)
                                  unless instance:braidcast_last_publishing:timestamp_seconds)
                 < max by (stream) (instance:braidcast_last_publishing:timestamp_seconds) + 10
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: No publisher of this stream is publishing segments
      # Prometheus evaluates rules for some seconds before its first scrape.
      - alert: BraidcastNothingPublished
        expr: absent(up{job=~"braidcast.*"} or braidcast_healthy or braidcast_publisher_published_segments_total)
        for: 30s
        labels: {severity: critical, cause: no_targets}
        annotations:
          summary: Prometheus has no target in a job whose name starts with braidcast
      - alert: BraidcastSegmentsUnpublished
        expr: instance:braidcast_publisher_unpublished_segments:rate1m > 0
        labels: {severity: critical}
        annotations:
          summary: "Publisher {{ $labels.instance }} discarded segments that no viewer could play"
      - alert: BraidcastTooFewHolders
        expr: >-
          braidcast_publisher_live_seeders < 3
          or (braidcast_publisher_holders < 3 and braidcast_publisher_active == 1
              and braidcast_publisher_published_segments_total > 0)
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Publisher {{ $labels.instance }} has fewer than three holders"

      - alert: BraidcastViewersSkipping
        expr: >-
          sum by (stream) (instance:braidcast_seeder_reported_skipped_segments:rate1m)
          > 0.001 * sum by (stream) (instance:braidcast_seeder_reported_played_segments:rate1m)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Viewers skip over 0.1% of segments
      # Viewers that are cut off report no skips. `unless` also covers the loss of every seeder's metrics.
      # A restarted seeder loses its count since the last scrape, so the connections must then confirm the drop.
      - alert: BraidcastAudienceDropped
        expr: >-
          max_over_time(stream:braidcast_viewers:avg30s[5m]) / 2 > 2.5
          unless stream:braidcast_viewers:avg30s > max_over_time(stream:braidcast_viewers:avg30s[5m]) / 2
          unless (stream:braidcast_viewer_connections:sum
                  > max_over_time(stream:braidcast_viewer_connections:sum[5m]) / 2
                  and on (stream) (braidcast_seeder_reported_played_segments_total
                                   and idelta(braidcast_seeder_reported_played_segments_total[5m]) < 0))
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Under half of the audience of the last 5 minutes is playing
      # A waiting viewer retries at least every 6 s. A single refusal leaves the range before the alert fires, except at
      # long scrape intervals, so it also takes more refusals than those of a 15 s wait.
      - alert: BraidcastViewersRefused
        expr: >-
          sum by (stream) (instance:braidcast_seeder_refused_retries:rate15s) > 0
          and sum by (stream) (braidcast_seeder_refused_retries_total
                               - min_over_time(braidcast_seeder_refused_retries_total[5m])) > 3
          or sum by (stream) (instance:braidcast_seeder_shed_connections:rate30s) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Viewers wait because the seeders that they reach are full, or are being shed

      # The rules above sum a pool's streams, so large ones would mask a small one.
      # They suffice for a pool that has only the default stream, whose `stream_name` is empty.
      - record: stream:braidcast_named_streams:count
        expr: count by (stream) (group by (stream, stream_name) (braidcast_seeder_stream_live{stream_name!=""}))
      # A seeder that knows of no segment yet has an age of 0, and no vote.
      - alert: BraidcastStreamStopped
        expr: >-
          min by (stream, stream_name) (braidcast_seeder_stream_segment_age_seconds > 0) > 10
          and min by (stream, stream_name) (braidcast_seeder_stream_live and braidcast_seeder_stream_segment_age_seconds > 0) == 1
          and on (stream) stream:braidcast_named_streams:count
        labels: {severity: critical}
        annotations:
          summary: "Stream {{ or $labels.stream_name `(default)` }} has not ended, but gets no new segments"
      - alert: BraidcastStreamViewersSkipping
        expr: >-
          sum by (stream, stream_name) (rate(braidcast_seeder_stream_skipped_segments_total[1m])
            or irate(braidcast_seeder_stream_skipped_segments_total[5m]) and braidcast_seeder_stream_live)
          > 0.001 * sum by (stream, stream_name) (rate(braidcast_seeder_stream_played_segments_total[1m])
            or irate(braidcast_seeder_stream_played_segments_total[5m]) and braidcast_seeder_stream_live)
          and sum by (stream, stream_name) (braidcast_seeder_stream_viewers) >= 20
          and on (stream) stream:braidcast_named_streams:count
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The viewers of stream {{ or $labels.stream_name `(default)` }} skip over 0.1% of segments"
      - alert: BraidcastStreamRefused
        expr: count by (stream, stream_name) ((max_over_time(braidcast_seeder_stream_refused[1m]) or braidcast_seeder_stream_refused) > 0)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} seeders lack the memory or the bandwidth for stream {{ or $labels.stream_name `(default)` }}"
      - alert: BraidcastStreamRateExcess
        expr: >-
          min by (stream, stream_name) (braidcast_seeder_stream_excess_rate) == 1
          and on (stream) stream:braidcast_named_streams:count
        for: 45s
        labels: {severity: warning}
        annotations:
          summary: "The bitrate of stream {{ or $labels.stream_name `(default)` }} has risen beyond what the pool has room for"

      # A seeder refuses new viewers at 0.9 of its capacity.
      - alert: BraidcastSeederNearCap
        expr: >-
          braidcast_server_committed_bytes_per_second / braidcast_server_capacity_bytes_per_second > 0.85
          and braidcast_seeder_registered
          or (avg_over_time(braidcast_seeder_cpu_utilization_ratio[30s])
              or braidcast_seeder_cpu_utilization_ratio) > 0.8
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Seeder {{ $labels.instance }} has committed over 85% of its capacity or uses over 80% of its CPU"
      # Viewers that have left report nothing, so the seeder's own probes then show whether the loss continues.
      # If they do not see it, the last report holds until viewers return. They retry within about 10 minutes.
      # At a high loss, they all leave before their reports have lasted 15 s.
      # Loss explains neither an absence of Hellos nor a much later departure: those are BraidcastSeederUnreachable's.
      # The value is the time since which this holds.
      - record: instance:braidcast_seeder_lossy:timestamp_seconds
        expr: >-
          (instance:braidcast_seeder_lossy:timestamp_seconds or time() + 0 * braidcast_seeder_reported_excess_loss_ratio)
          and ((avg_over_time(braidcast_seeder_reported_excess_loss_ratio[20s])
                or braidcast_seeder_reported_excess_loss_ratio) > 0.02
               or max_over_time(braidcast_seeder_reported_excess_loss_ratio[3h]) > 0.02
               and braidcast_seeder_probe_loss == 1
               and instance:braidcast_persistent_connections:count < 0.1 * instance:braidcast_expected_connections:count
               or max_over_time(braidcast_seeder_reported_excess_loss_ratio[15m]) > 0.02
               and instance:braidcast_persistent_connections:count
                   <= 0.1 * (instance:braidcast_expected_connections:count > 0)
               and on (instance) instance:braidcast_seeder_lossy:seconds
               unless instance:braidcast_hellos_overdue:seconds
               or (max_over_time(braidcast_seeder_reported_excess_loss_ratio[1m]) > 0.02
                   or braidcast_seeder_reported_excess_loss_ratio
                      - idelta(braidcast_seeder_reported_excess_loss_ratio[5m]) > 0.02)
               and braidcast_seeder_viewer_connections == 0
               and max_over_time(braidcast_seeder_viewer_connections[5m])
                   > 0.25 * (instance:braidcast_expected_connections:count >= 5)
               and resets(braidcast_seeder_viewer_hellos_total[5m]) == 0
               unless instance:braidcast_hellos_overdue:seconds)
      - record: instance:braidcast_seeder_lossy:seconds
        expr: time() - instance:braidcast_seeder_lossy:timestamp_seconds > 14
      # Neither a recent report nor a probe shows the loss, so it may have ended.
      - record: instance:braidcast_seeder_avoided:seconds
        expr: >-
          instance:braidcast_seeder_lossy:seconds
          and (braidcast_seeder_loss_report_age_seconds > 30
               or (max_over_time(braidcast_seeder_reported_excess_loss_ratio[30s])
                   or braidcast_seeder_reported_excess_loss_ratio) <= 0.02)
          unless braidcast_seeder_probe_loss == 1
      - alert: BraidcastSeederAvoided
        expr: instance:braidcast_seeder_avoided:seconds
        labels: {severity: warning}
        annotations:
          summary: "Viewers have left seeder {{ $labels.instance }} after loss, and nothing shows whether that continues"
      - alert: BraidcastSeederLinkLossy
        expr: instance:braidcast_seeder_lossy:seconds unless instance:braidcast_seeder_avoided:seconds
        labels: {severity: warning}
        annotations:
          summary: "Viewers lose over 2% more from seeder {{ $labels.instance }} than from others"
      # Viewers probe seeders that they do not use, so a new or distant seeder still gets Hellos. So does one whose
      # replies are lost, which all viewers leave. A loss that its own probes see is BraidcastSeederLinkLossy's.
      # Ordinary changes of senders can take a few viewers from a seeder.
      # The value is the time since which this holds.
      - record: instance:braidcast_seeder_unreachable:timestamp_seconds
        expr: >-
          (instance:braidcast_seeder_unreachable:timestamp_seconds or time() + 0 * braidcast_healthy)
          and instance:braidcast_persistent_connections:count < 0.1 * (instance:braidcast_expected_connections:count >= 5)
          and braidcast_healthy == 1
          and (instance:braidcast_hellos_overdue:seconds
               or instance:braidcast_persistent_connections:count == 0
               and max_over_time(braidcast_seeder_viewer_connections[10m])
                   > 0.25 * instance:braidcast_expected_connections:count
               and max_over_time(braidcast_seeder_viewer_connections[10m]) >= 10
               and resets(braidcast_seeder_viewer_hellos_total[10m]) == 0
               unless (max_over_time(braidcast_seeder_reported_excess_loss_ratio[10m]) > 0.02
                       and max_over_time(braidcast_seeder_probe_loss[10m]) == 1))
      # Loss explains why viewers have left. Unlike `for`, the record lets this alert replace that one without a gap.
      - alert: BraidcastSeederUnreachable
        expr: >-
          time() - instance:braidcast_seeder_unreachable:timestamp_seconds > 19
          unless instance:braidcast_seeder_lossy:seconds
        labels: {severity: warning}
        annotations:
          summary: "Seeder {{ $labels.instance }} is healthy, but viewers do not reach it or have all left it"
      # A viewer that leaves closes its connections. One that is cut off cannot.
      - alert: BraidcastViewersCutOff
        expr: >-
          60 * instance:braidcast_seeder_timed_out_connections:rate1m > 5
          > 0.1 * max_over_time(braidcast_seeder_viewer_connections[5m])
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the viewers of seeder {{ $labels.instance }} fell silent within a minute"
      - alert: BraidcastProcessDown
        expr: up{job=~"braidcast.*"} == 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: BraidcastProcessUnhealthy
        expr: braidcast_healthy == 0 unless braidcast_publisher_input_present == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "/health of {{ $labels.instance }} reports a problem"
      - alert: BraidcastStreamsMixed
        expr: >-
          max by (stream) (braidcast_seeder_key_fingerprint)
          != min by (stream) (braidcast_seeder_key_fingerprint)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Seeders with different keys have the same stream label, so one stream can mask another
