package io.kindb.server.admin;

import io.kindb.backup.protocol.BackupResponse;
import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.server.ClusterState;
import io.kindb.sql.activity.ClusterLoad;
import io.kindb.sql.activity.LatencyHistory;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.parser.LiteralMasker;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.system.CascadeKeys;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The JSON that the status page draws.
 *
 * <p>A component is null if its source did not answer.
 *
 * @param cascades the oldest ones first
 * @param samples the statements of all nodes in the last five minutes
 */
record StatusDocument(
    int format,
    int nodeId,
    int gatewayCount,
    long catalogVersion,
    List<NodeStatus> nodes,
    List<PartitionStatus> partitions,
    List<Integer> underReplicatedIds,
    @Nullable List<Cascade> cascades,
    List<String> tables,
    List<Reference> foreignKeys,
    @Nullable List<SchemaChangeStatus> schemaChanges,
    @Nullable Integer pendingMoveCount,
    @Nullable List<LatencyHistory.Sample> samples,
    @Nullable LoadDocument load,
    int deadNodeTimeoutSeconds,
    List<String> placementWarnings,
    @Nullable Backup backup) {
  private static final int FORMAT = 1;

  record Cascade(String table, String key, long catalogVersion, long ageMillis, long rowCount) {}

  /** {@code url} is null if the cluster has never had a backup. */
  record Backup(
      @Nullable String url, boolean running, List<Range> ranges, @Nullable String problem) {}

  record Range(String earliestTime, String latestTime) {}

  record Reference(
      String name, String child, String parent, ReferentialAction onDelete, boolean validated) {}

  /** Unless {@code showsData}, the document has no constant, key or detail of an error. */
  static StatusDocument createDocument(StatusSource source, ClusterState state, boolean showsData) {
    Optional<ClusterLoad> load = source.collectLoad();
    return new StatusDocument(
        FORMAT,
        source.getNodeId(),
        source.getGatewayCount(),
        state.catalog().version(),
        state.nodes(),
        state.partitions(),
        state.listUnderReplicatedIds(),
        source
            .listCascades()
            .map(cascades -> describeCascades(cascades, state.catalog(), showsData))
            .orElse(null),
        CatalogRelation.streamTables(state.catalog()).map(Table::name).toList(),
        describeForeignKeys(state.catalog()),
        source
            .listSchemaChanges()
            .map(
                changes ->
                    showsData ? changes : changes.stream().map(StatusDocument::hideData).toList())
            .orElse(null),
        source.countPendingMoves().orElse(null),
        load.map(ClusterLoad::samples).orElse(null),
        load.map(LoadDocument::createDocument).orElse(null),
        state.deadNodeTimeoutSeconds(),
        state.placementWarnings(),
        source.fetchBackupStatus().map(StatusDocument::describeBackup).orElse(null));
  }

  private static Backup describeBackup(BackupResponse.Status status) {
    return new Backup(
        status.url(),
        status.isRunning(),
        status.ranges().stream()
            .map(
                range ->
                    new Range(
                        range.earliest().getTime().toString(), range.latest().getTime().toString()))
            .toList(),
        status.problem());
  }

  private static SchemaChangeStatus hideData(SchemaChangeStatus change) {
    return new SchemaChangeStatus(
        change.jobId(),
        LiteralMasker.maskLiterals(change.statement()),
        change.state(),
        change.progress(),
        change.error() == null ? null : Privileges.HIDDEN_TEXT,
        change.waitingFor() == null ? null : Privileges.HIDDEN_TEXT);
  }

  private static List<Cascade> describeCascades(
      List<RunningCascade> cascades, Catalog catalog, boolean showsData) {
    return cascades.stream()
        .sorted(Comparator.comparingLong(RunningCascade::ageMillis).reversed())
        .map(
            cascade ->
                new Cascade(
                    TableLabels.formatLabel(catalog, cascade.table()),
                    showsData
                        ? CascadeKeys.formatKey(cascade, ZoneOffset.UTC)
                        : Privileges.HIDDEN_TEXT,
                    cascade.catalogVersion(),
                    cascade.ageMillis(),
                    cascade.rowCount()))
        .toList();
  }

  private static List<Reference> describeForeignKeys(Catalog catalog) {
    var references = new ArrayList<Reference>();
    for (CatalogConstraint constraint : CatalogConstraint.streamConstraints(catalog).toList()) {
      if (constraint
          instanceof CatalogConstraint.OfForeignKey(Table child, ForeignKey key, Table parent)) {
        references.add(
            new Reference(
                key.name(), child.name(), parent.name(), key.onDelete(), key.validated()));
      }
    }
    return references;
  }
}
