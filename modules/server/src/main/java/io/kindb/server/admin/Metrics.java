package io.kindb.server.admin;

import io.kindb.backup.archive.RestorableRange;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.runtime.HeapGovernor;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryUse;
import io.kindb.server.ClusterState;
import io.kindb.server.StatusCollector.LoopStatistics;
import io.kindb.storage.ReadStatistics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** One scrape. A metric whose source does not answer is left out, and never reported as 0. */
final class Metrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private Metrics() {}

  static byte[] formatMetrics(StatusSource source) throws IOException {
    var metrics = new Metrics();
    // Gateways are many, so their scrapes ask no other node.
    if (!source.isGateway()) {
      source.startBackupQuery();
    }
    metrics.addGauge(
        "kindb_gateway", "1 on a gateway, and 0 on a storage node.", source.isGateway() ? 1 : 0);
    metrics.addGauge("kindb_ready", "1 if the node accepts SQL.", source.isReady() ? 1 : 0);
    metrics.addGauge(
        "kindb_sql_connections", "Open client connections.", source.getConnectionCount());
    metrics.addJvmMetrics();
    metrics.addGovernorMetrics(source.getHeapGovernor());
    metrics.addMemoryMetrics(source.getMemoryBudget());
    source.collectStatistics().ifPresent(metrics::addLoopMetrics);
    if (source.isReady()) {
      metrics.addGauge(
          "kindb_catalog_version",
          "This node's catalog version.",
          (double) source.getCatalogVersion());
      metrics.addGauge(
          "kindb_cluster_gateways",
          "The gateways that the cluster lists.",
          source.getGatewayCount());
    }
    if (!source.isGateway()) {
      source
          .collectClusterState()
          .ifPresent(state -> metrics.addClusterMetrics(state, source.getNodeId()));
      source.fetchBackupStatus().ifPresent(metrics::addBackupMetrics);
    }
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, metrics.snapshots.build());
    return output.toByteArray();
  }

  private void addJvmMetrics() {
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    addGauge("kindb_heap_used_bytes", "Used Java heap.", (double) heap.getUsed());
    addGauge("kindb_heap_max_bytes", "Limit of the Java heap.", (double) heap.getMax());
    addCounter(
        "kindb_gc_seconds",
        "Time spent in garbage collections.",
        sumValues(
                ManagementFactory.getGarbageCollectorMXBeans(),
                GarbageCollectorMXBean::getCollectionTime)
            / 1000);
  }

  private void addGovernorMetrics(HeapGovernor governor) {
    addCounter(
        "kindb_heap_measurements",
        "Full collections that a nearly full heap has caused.",
        (double) governor.getMeasurementCount());
    addCounter(
        "kindb_heap_terminations",
        "Sessions that were ended to free the heap.",
        (double) governor.getTerminationCount());
  }

  private void addMemoryMetrics(MemoryBudget budget) {
    addGauge(
        "kindb_heap_pressure",
        "1 while a nearly full heap pauses new transactions.",
        budget.isUnderPressure() ? 1 : 0);
    addGauge(
        "kindb_memory_budget_bytes",
        "Capacity of the memory budget.",
        (double) budget.getCapacityBytes());
    GaugeSnapshot.Builder reserved =
        GaugeSnapshot.builder().name("kindb_memory_reserved_bytes").help("Reserved memory.");
    GaugeSnapshot.Builder waiters =
        GaugeSnapshot.builder().name("kindb_memory_waiters").help("Reservations that wait.");
    CounterSnapshot.Builder refusals =
        CounterSnapshot.builder()
            .name("kindb_memory_refusals")
            .help("Reservations that were not granted at once.");
    var usagesByName = new LinkedHashMap<String, MemoryBudget.Usage>();
    for (MemoryUse use : MemoryUse.values()) {
      usagesByName.put(use.name(), budget.getUsage(use));
    }
    for (MemoryClass memoryClass : MemoryClass.values()) {
      usagesByName.put(memoryClass.name(), budget.getUsage(memoryClass));
    }
    for (Map.Entry<String, MemoryBudget.Usage> entry : usagesByName.entrySet()) {
      MemoryBudget.Usage usage = entry.getValue();
      Labels labels = Labels.of("class", entry.getKey().toLowerCase(Locale.ROOT));
      reserved.dataPoint(createPoint(labels, (double) usage.reservedBytes()));
      waiters.dataPoint(createPoint(labels, usage.waiterCount()));
      refusals.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(labels)
              .value((double) usage.refusalCount())
              .build());
    }
    snapshots.metricSnapshot(reserved.build());
    snapshots.metricSnapshot(waiters.build());
    snapshots.metricSnapshot(refusals.build());
  }

  private void addLoopMetrics(List<LoopStatistics> loops) {
    StatementMetrics.createSnapshots(loops).forEach(snapshots::metricSnapshot);
    addGauge(
        "kindb_queued_statements",
        "Statements that wait for admission.",
        sumValues(loops, LoopStatistics::queuedStatementCount));
    addCounter(
        "kindb_partition_requests",
        "Requests that this node has sent to partitions.",
        sumValues(loops, LoopStatistics::requestCount));
    addCounter(
        "kindb_fence_refusals",
        "Requests that this node's partitions have refused for their catalog version.",
        sumValues(loops, LoopStatistics::fenceRefusalCount));
    addStorageMetrics(loops.stream().flatMap(loop -> Stream.ofNullable(loop.storage())).toList());
    List<Long> agesMillis =
        loops.stream().flatMap(loop -> loop.cascadeAgesMillis().stream()).toList();
    addGauge(
        "kindb_cascades",
        "Unfinished cascades whose deleted row has a replica on this node.",
        agesMillis.size());
    addGauge(
        "kindb_oldest_cascade_age_seconds",
        "Age of the oldest of those cascades, or 0.",
        agesMillis.stream().reduce(0L, Math::max) / 1000.0);
    addGauge(
        "kindb_undo_bytes",
        "Deleted rows that this node's replicas retain for an undo, before compression.",
        sumValues(loops, LoopStatistics::deleteLogBytes));
    addGauge(
        "kindb_tombstones",
        "Deleted rows with unfinished descendants, in this node's replicas.",
        sumValues(loops, loop -> loop.backlog().tombstoneCount()));
    addGauge(
        "kindb_prepared_transactions",
        "Undecided transactions in this node's replicas.",
        sumValues(loops, loop -> loop.backlog().preparedCount()));
    addGauge(
        "kindb_stale_index_entries",
        "Index entries that wait for removal, in this node's replicas.",
        sumValues(loops, loop -> loop.backlog().staleEntryCount()));
  }

  private void addStorageMetrics(List<ReadStatistics> sessions) {
    addGauge(
        "kindb_memory_tier_used_bytes",
        "Used pages of the memory tier.",
        sumValues(sessions, ReadStatistics::tierUsedBytes));
    addGauge(
        "kindb_memory_tier_max_bytes",
        "Capacity of the memory tier.",
        sumValues(sessions, ReadStatistics::tierCapacityBytes));
    addCounter(
        "kindb_memory_tier_hits",
        "Gets and scans that the memory tier has answered alone.",
        sumValues(sessions, ReadStatistics::tierHitCount));
    addCounter(
        "kindb_memory_tier_misses",
        "Gets and scans that the memory tier has passed to RocksDB.",
        sumValues(sessions, ReadStatistics::tierMissCount));
    addCounter(
        "kindb_storage_loads",
        "Tasks that have read RocksDB's files on a worker thread.",
        sumValues(sessions, ReadStatistics::loadCount));
    addGauge(
        "kindb_read_delay_seconds",
        "Wait of a new read from the disk for a worker, on the slowest event loop.",
        (double) sessions.stream().mapToLong(ReadStatistics::readDelayNanos).max().orElse(0) / 1e9);
  }

  private void addResourceMetrics(NodeStatus.Resources resources) {
    addGauge(
        "kindb_loop_delay_seconds",
        "Mean wait of a task on the slowest event loop.",
        (double) resources.loopDelayMicros() / 1e6);
    addGauge("kindb_disk_data_bytes", "Size of this node's data.", (double) resources.dataBytes());
    addGauge(
        "kindb_disk_free_bytes",
        "Disk space that is free or that the node can free.",
        (double) resources.freeBytes());
  }

  private void addClusterMetrics(ClusterState state, int localNodeId) {

    for (NodeStatus node : state.nodes()) {
      if (node.nodeId() == localNodeId) {
        addGauge("kindb_replicas", "Partition replicas on this node.", node.replicaCount());
        addGauge("kindb_leaders", "Partitions that this node leads.", node.leaderCount());
        addGauge(
            "kindb_node_problems",
            "Reasons why this node is degraded, as in kindb.nodes.",
            node.problems().size());
        if (node.resources() != null) {
          addResourceMetrics(node.resources());
        }
      }
    }
    addStateCounts(
        "kindb_cluster_nodes",
        "The cluster's nodes, as seen from this one.",
        List.of("live", "decommissioning", "unreachable"),
        state.nodes().stream().map(NodeStatus::state).toList());
    addStateCounts(
        "kindb_cluster_partitions",
        "The cluster's partitions, as seen from this node.",
        List.of("ready", "moving", "unavailable"),
        state.partitions().stream().map(PartitionStatus::state).toList());
    addGauge(
        "kindb_cluster_under_replicated_partitions",
        "Partitions with fewer reachable replicas than configured.",
        state.listUnderReplicatedIds().size());
    addGauge(
        "kindb_cluster_placement_warnings",
        "The warnings that kindb status prints.",
        state.placementWarnings().size());
  }

  private void addBackupMetrics(BackupResponse.Status status) {
    addGauge(
        "kindb_backup_running",
        "1 if the cluster has a running backup.",
        status.isRunning() ? 1 : 0);
    addGauge(
        "kindb_backup_problems",
        "1 if kindb status has a warning about the backup.",
        status.problem() != null ? 1 : 0);
    addGauge(
        "kindb_backup_ranges",
        "Restorable ranges. A gap or a stop lies between any two.",
        status.ranges().size());
    if (!status.ranges().isEmpty()) {
      RestorableRange range = status.ranges().getLast();
      addGauge(
          "kindb_backup_earliest_time_seconds",
          "Unix time at which the last restorable range starts.",
          (double) range.earliest().wallClockMicros() / 1e6);
      addGauge(
          "kindb_backup_latest_time_seconds",
          "Unix time at which the last restorable range ends.",
          (double) range.latest().wallClockMicros() / 1e6);
    }
  }

  private void addStateCounts(
      String name, String help, List<String> possibleStates, List<String> states) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (String state : possibleStates) {
      gauge.dataPoint(createPoint(Labels.of("state", state), Collections.frequency(states, state)));
    }
    snapshots.metricSnapshot(gauge.build());
  }

  private void addGauge(String name, String help, double value) {
    snapshots.metricSnapshot(
        GaugeSnapshot.builder()
            .name(name)
            .help(help)
            .dataPoint(createPoint(Labels.EMPTY, value))
            .build());
  }

  /** The exposed name ends in {@code _total}. */
  private void addCounter(String name, String help, double value) {
    var point = CounterSnapshot.CounterDataPointSnapshot.builder().value(value).build();
    snapshots.metricSnapshot(
        CounterSnapshot.builder().name(name).help(help).dataPoint(point).build());
  }

  private static GaugeSnapshot.GaugeDataPointSnapshot createPoint(Labels labels, double value) {
    return GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }

  private static <T> double sumValues(List<T> items, ToLongFunction<T> value) {
    return (double) items.stream().mapToLong(value).sum();
  }
}
