package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTEGER_ARRAY;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.cascade.RunningCascade;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.LiteralMasker;
import io.kindb.transaction.audit.AuditReport;
import io.kindb.transaction.audit.Finding;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Defines the views of the schema {@code kindb}, which report the cluster's current state. */
final class ClusterViews {

  private record CascadeRow(RunningCascade cascade, ZoneId timeZone) {}

  private ClusterViews() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineNodes(),
        definePartitions(),
        defineCascades(),
        PendingDeleteKeyView.DEFINITION,
        DeleteView.defineRetained(),
        DeleteView.defineArchived(),
        defineSchemaChanges(),
        defineSequences(),
        defineCheck());
  }

  private static RelationDefinition<?> defineNodes() {
    return new RelationDefinition<NodeStatus>(
            Namespace.KINDB, "nodes", (sources, _) -> sources.inspector().listNodesAndGateways())
        .allowMonitors()
        .addColumn("node_id", INTEGER, NodeStatus::nodeId)
        .addColumn("address", TEXT, node -> node.address().toString())
        .addColumn("zone", TEXT, NodeStatus::zone)
        .addColumn("state", TEXT, NodeStatus::state)
        .addColumn("catalog_version", BIGINT, NodeStatus::catalogVersion)
        .addColumn("replica_count", INTEGER, NodeStatus::replicaCount)
        .addColumn("leader_count", INTEGER, NodeStatus::leaderCount)
        .addColumn("metadata_voter", BOOLEAN, NodeStatus::metadataVoter)
        .addColumn(
            "problems",
            TEXT,
            node -> node.problems().isEmpty() ? null : String.join(", ", node.problems()))
        .addColumn(
            "loop_delay_ms",
            DOUBLE,
            node ->
                node.resources() == null
                    ? null
                    : (double) node.resources().loopDelayMicros() / 1000)
        .addColumn(
            "data_bytes",
            BIGINT,
            node -> node.resources() == null ? null : node.resources().dataBytes())
        .addColumn(
            "free_bytes",
            BIGINT,
            node -> node.resources() == null ? null : node.resources().freeBytes())
        .addColumn("gateway", BOOLEAN, NodeStatus::isGateway);
  }

  private static RelationDefinition<?> definePartitions() {
    return new RelationDefinition<PartitionStatus>(
            Namespace.KINDB, "partitions", (sources, _) -> sources.inspector().listPartitions())
        .allowMonitors()
        .addColumn("partition_id", INTEGER, PartitionStatus::partitionId)
        .addColumn(
            "leader_node_id",
            INTEGER,
            partition -> partition.leaderNodeId() == 0 ? null : partition.leaderNodeId())
        .addColumn("replica_node_ids", INTEGER_ARRAY, PartitionStatus::replicaNodeIds)
        .addColumn("state", TEXT, PartitionStatus::state)
        .addColumn("catalog_version", BIGINT, PartitionStatus::catalogVersion)
        .addColumn(
            "operations_per_second",
            BIGINT,
            partition -> partition.load() == null ? null : partition.load().operationsPerSecond())
        .addColumn(
            "data_bytes",
            BIGINT,
            partition -> partition.load() == null ? null : partition.load().dataBytes());
  }

  private static RelationDefinition<?> defineCascades() {
    return new RelationDefinition<CascadeRow>(
            Namespace.KINDB, "cascades", ClusterViews::listCascades)
        .allowMonitors()
        .addColumn("table_name", TEXT, row -> row.cascade().table().name())
        .addDataColumn("key", row -> CascadeKeys.formatKey(row.cascade(), row.timeZone()))
        .addColumn("catalog_version", BIGINT, row -> row.cascade().catalogVersion())
        .addColumn("age_ms", BIGINT, row -> row.cascade().ageMillis())
        .addColumn("rows_done", BIGINT, row -> row.cascade().rowCount())
        .addDataColumn("error", row -> row.cascade().failure());
  }

  private static RelationDefinition<?> defineSchemaChanges() {
    return new RelationDefinition<SchemaChangeStatus>(
            Namespace.KINDB,
            "schema_changes",
            (sources, _) -> sources.inspector().listSchemaChanges())
        .allowMonitors()
        .addColumn("job_id", BIGINT, change -> change.jobId() == 0 ? null : change.jobId())
        .addDataColumn("statement", SchemaChangeStatus::statement, LiteralMasker::maskLiterals)
        .addColumn("state", TEXT, SchemaChangeStatus::state)
        .addColumn("progress", DOUBLE, SchemaChangeStatus::progress)
        .addDataColumn("error", SchemaChangeStatus::error)
        .addDataColumn("waiting_for", SchemaChangeStatus::waitingFor);
  }

  private static RelationDefinition<?> defineSequences() {
    return new RelationDefinition<SequenceState>(
            Namespace.KINDB, "sequences", SequenceState::listStates)
        .addColumn("sequence_name", TEXT, row -> row.sequence().name())
        .addColumn("last_value", BIGINT, row -> row.counter().value())
        .addColumn("is_called", BOOLEAN, row -> row.counter().isCalled())
        .addColumn("schema_name", TEXT, row -> row.sequence().namespace().schemaName());
  }

  /** Each scan runs the audit, and has no rows if the whole cluster was checked and is clean. */
  private static RelationDefinition<?> defineCheck() {
    return new RelationDefinition<Finding>(
            Namespace.KINDB,
            "check",
            (sources, context) ->
                sources
                    .auditor()
                    .apply(context::throwIfCancelled, context::sendNotice)
                    .map(ClusterViews::listCheckRows))
        .addColumn("kind", TEXT, finding -> finding.kind().name().toLowerCase(Locale.ROOT))
        .addColumn("table_name", TEXT, Finding::tableName)
        .addColumn("constraint_name", TEXT, Finding::constraintName)
        .addColumn("key", TEXT, Finding::key)
        .addColumn("detail", TEXT, Finding::detail);
  }

  private static List<Finding> listCheckRows(AuditReport report) {
    var rows = new ArrayList<>(report.findings());
    if (report.uncheckedReplicaCount() > 0) {
      String detail =
          "%d replicas were not compared, because they are down, behind or moving."
              .formatted(report.uncheckedReplicaCount());
      rows.add(new Finding(Finding.Kind.UNCHECKED_REPLICAS, "", "", "", detail));
    }
    return rows;
  }

  private static Promise<List<CascadeRow>> listCascades(
      SystemSources sources, EvaluationContext context) {
    return sources
        .cascadeLister()
        .get()
        .map(
            cascades ->
                cascades.stream()
                    .map(cascade -> new CascadeRow(cascade, context.getTimeZone()))
                    .toList());
  }
}
