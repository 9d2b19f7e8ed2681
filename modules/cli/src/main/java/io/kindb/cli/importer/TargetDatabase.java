package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.cli.client.SqlConnections;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.server.process.NodeService;
import io.kindb.transaction.bulk.EditApplier;
import io.kindb.transaction.bulk.RowEdit;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The database that an import fills, as one of the cluster's nodes reaches it. Thread-safe. */
record TargetDatabase(NodeService.Context context, DatabaseEntry entry) {
  Connection connect(NodeAddress address) throws SQLException {
    return SqlConnections.connectToPeer(
        address, entry.name(), context.options().credentials().password().getValue());
  }

  /** Connects to this node. */
  ControlTables openControlTables(String token) throws SQLException {
    return ControlTables.open(connect(context.options().advertisedAddress()), token);
  }

  Optional<DatabaseLock> findLock() {
    return DatabaseLock.findLock(getSchema(context).getCatalog(), entry.id());
  }

  TableSchema getTable(SourceTable table) {
    return getTable(table.schemaName(), table.name());
  }

  TableSchema getTable(String schemaName, String name) {
    return requireNonNull(
        getSchema(context).findTable(new NamespaceKey(entry.id(), schemaName), name), name);
  }

  EditApplier createApplier(String token) {
    return context.node().getDatabase(context.loop()).createEditApplier(token);
  }

  void applyEdits(EditApplier applier, List<RowEdit> edits, long maxStoredBytes)
      throws InterruptedException, SQLException {
    Tasks.awaitResult(
        LoopFutures.startOperation(
            context.loop(), () -> applier.applyEdits(edits, maxStoredBytes)));
  }

  static Schema getSchema(NodeService.Context context) {
    return requireNonNull(context.node().getClusterView().getSchemas().findLatestSchema());
  }
}
