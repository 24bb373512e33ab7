package org.driftpost.daemon.host;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.TreeMap;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.model.Counter;
import org.driftpost.host.api.JsonViews;

/** Prometheus metrics: totals without labels, which name no contact, peer, address or zone. */
public final class Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "driftpost_";

  private static final ResourceBundle HELP_TEXTS =
      ResourceBundle.getBundle("org.driftpost.daemon.host.metrics");

  private Metrics() {}

  static byte[] format(Node node, Map<String, Long> linkGauges) throws IOException {
    NodeStatus status = node.getStatus();
    Map<String, Long> gauges = new TreeMap<>(linkGauges);
    gauges.put("envelopes", (long) status.envelopeCount());
    gauges.put("open_encounters", (long) status.encounterCount());
    gauges.put("store_used_bytes", status.usedBytes());
    gauges.put("store_disk_bytes", status.diskBytes());
    gauges.put("store_capacity_bytes", status.capacityBytes());
    gauges.put("store_damaged_regions", (long) status.damagedRegionCount());
    gauges.put("clock_trusted", status.clockTrusted() ? 1L : 0L);
    gauges.put("network_serial_number", (long) status.networkSerialNumber());

    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.forEach(
        (name, value) ->
            snapshots.metricSnapshot(
                GaugeSnapshot.builder()
                    .name(PREFIX + name)
                    .help(findHelp(name))
                    .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
                    .build()));
    for (Counter counter : Counter.values()) {
      String name = JsonViews.formatName(counter);
      double value = (double) node.getCounters().get(counter);
      snapshots.metricSnapshot(
          CounterSnapshot.builder()
              .name(PREFIX + name)
              .help(findHelp(name))
              .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
              .build());
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, snapshots.build());
    return text.toByteArray();
  }

  /** An extension's gauge has no entry, and is described by its name. */
  private static String findHelp(String name) {
    return HELP_TEXTS.containsKey(name) ? HELP_TEXTS.getString(name) : name;
  }
}
