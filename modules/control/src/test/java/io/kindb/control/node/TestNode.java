package io.kindb.control.node;

import io.kindb.cascade.CascadeDriver;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.CatalogEditor;
import io.kindb.control.ControlOptions;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.recovery.ParticipantRecovery;
import io.kindb.partition.ChangeLogSizes;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.TransactionShares;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.commit.PrepareRequestBudget;
import io.kindb.replication.GroupStatus;
import io.kindb.replication.Replica;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.StateMachine;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.database.ClusterDatabase;
import io.kindb.transaction.execution.NodeResources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** One run of a simulated node with every layer up to the control plane. */
final class TestNode {
  /** Evaluates the one kind of CHECK that {@code CatalogEditor} creates. */
  static final RowEvaluator EVALUATOR =
      new RowEvaluator() {
        @Override
        public Predicate<Object[]> compileCheck(Table table, CheckConstraint check) {
          return values ->
              !(values[check.columnIds().getFirst()] instanceof Long value && value < 0);
        }

        @Override
        public Object applyModifier(ColumnType type, Object value) {
          return value;
        }

        @Override
        public RowFunction compileAssignment(
            RowConversion conversion,
            RowConversion.Assignment assignment,
            Table target,
            RandomGenerator random) {
          throw new UnsupportedOperationException("test changes have no conversions");
        }

        @Override
        public String formatValue(ColumnType type, Object value) {
          return value.toString();
        }
      };

  final SimulatedNode machine;
  final String zone;
  final SimulatedProcess process;
  final SchemaRegistry schemas = new SchemaRegistry();
  final ControlNode control;
  final Gateway gateway;
  final Database database;
  final Promise<Unit> ready;
  private final List<Gateway> gateways = new ArrayList<>();
  private final List<PartitionHost> partitionHosts = new ArrayList<>();
  private ReplicationNode replication;

  TestNode(SimulatedNode machine, List<NodeAddress> joinAddresses) {
    this(machine, joinAddresses, "");
  }

  TestNode(SimulatedNode machine, List<NodeAddress> joinAddresses, String zone) {
    this.zone = zone;
    this.machine = machine;
    process = machine.start();
    control = new ControlNode(process, new ControlOptions(joinAddresses, zone), schemas);
    var deleteBudget = new DeleteBudget(process.getMemoryBudget());
    var commitShares = new TransactionShares();
    var requestBudget = new PrepareRequestBudget(process.getMemoryBudget());
    for (EventLoop loop : process.getEventLoops()) {
      Gateway loopGateway = Gateway.create(loop, process, control.getClusterView());
      var services =
          new PartitionHost.Services(
              control::requestCatalog,
              new ParticipantRecovery(loopGateway),
              new CascadeDriver(loopGateway),
              deleteBudget,
              commitShares,
              requestBudget,
              new ChangeLogSizes(process.getEventLoops().size()));
      gateways.add(loopGateway);
      partitionHosts.add(
          new PartitionHost(process, loop, schemas, services, CascadeThresholds.DEFAULT));
    }
    gateway = gateways.getLast();
    database = new ClusterDatabase(gateway, new NodeResources(EVALUATOR));
    ready =
        control
            .joinCluster(
                () ->
                    ReplicationNode.readMetadataReplica(
                        process, process.getStorage(), ReplicationOptions.DEFAULT))
            .then(
                _ -> {
                  replication =
                      ReplicationNode.open(
                          process,
                          process.getStorage(),
                          ReplicationOptions.DEFAULT,
                          this::createStateMachine,
                          exception -> {
                            throw new AssertionError(exception);
                          });
                  return control.start(replication, gateways, EVALUATOR, 4 << 20);
                });
    ready.onValue(_ -> {});
  }

  int getNodeId() {
    return process.getNetwork().getLocalNodeId();
  }

  boolean isServing() {
    return process.isRunning() && !process.isPaused() && ready.isDone();
  }

  /** Returns the status of the node's replica of a group, or null if it has none. */
  GroupStatus getReplicaStatus(int groupId) {
    return isServing()
        ? replication.getHost(process.getEventLoop(groupId)).getStatus(groupId)
        : null;
  }

  boolean isLeader(int groupId) {
    GroupStatus status = getReplicaStatus(groupId);
    return status != null && status.role() == GroupStatus.Role.LEADER;
  }

  /** Returns the stored keys of a table or index in the partitions that the node leads. */
  List<byte[]> listLedKeys(int relationId) {
    var keys = new ArrayList<byte[]>();
    for (int partitionId = 1;
        isServing() && partitionId <= schemas.findLatestSchema().getPartitionCount();
        partitionId++) {
      if (isLeader(partitionId)) {
        byte[] prefix = Keys.createRelationPrefix(partitionId, relationId);
        process
            .getStorage()
            .getSession(process.getEventLoop(partitionId))
            .scan(prefix, Bytes.computePrefixEnd(prefix), false, (key, _) -> keys.add(key));
      }
    }
    return keys;
  }

  Promise<Unit> changeSchema(UnaryOperator<CatalogEditor> edit) {
    return changeSchema(edit, new Promise<>());
  }

  Promise<Unit> changeSchema(UnaryOperator<CatalogEditor> edit, Promise<Unit> cancellation) {
    return control
        .getSchemaChanger(gateway, EVALUATOR, 0)
        .changeSchema(
            "DDL",
            base -> edit.apply(new CatalogEditor(base)).toChange(),
            (text, _, _) -> text,
            new StatementSettings(0, 0, new Cancellation(), _ -> {}),
            cancellation);
  }

  /** Each row lists the first columns; the others are NULL. */
  Promise<Unit> insertRows(String tableName, List<Long[]> rows) {
    return executeStatement(
        tableName,
        (access, table) -> {
          rows.forEach(
              row ->
                  access
                      .getWrites()
                      .insertRow(
                          table,
                          Arrays.copyOf(row, table.getTable().columns().size(), Object[].class)));
          return Promise.done();
        });
  }

  Promise<Unit> insertRow(String tableName, Long... values) {
    return insertRows(tableName, List.<Long[]>of(values));
  }

  Promise<Boolean> deleteRow(String tableName, long key) {
    return executeStatement(
        tableName, (access, table) -> access.getWrites().deleteByKey(table, new Object[] {key}));
  }

  Promise<Unit> updateRow(String tableName, long key, int columnId, Long value) {
    return executeStatement(
        tableName,
        (access, table) ->
            access
                .getReads()
                .getRows(table, List.<Object[]>of(new Object[] {key}))
                .map(
                    rows -> {
                      Row row = rows.getFirst();
                      if (row != null) {
                        Object[] values = row.values().clone();
                        values[columnId] = value;
                        access.getWrites().updateRow(table, row, values);
                      }
                      return Unit.VALUE;
                    }));
  }

  Promise<List<Row>> readRows(String tableName) {
    return executeStatement(
        tableName,
        (access, table) -> {
          var rows = new ArrayList<Row>();
          RowCursor cursor = access.getReads().scanRows(ScanRange.forTable(table));
          return Promise.repeatWhile(() -> cursor.fetchRows().map(rows::addAll)).map(_ -> rows);
        });
  }

  static StatementSettings createSettings(long minCatalogVersion) {
    return new StatementSettings(100, minCatalogVersion, new Cancellation(), _ -> {});
  }

  private <T> Promise<T> executeStatement(
      String tableName, BiFunction<RowAccess, TableSchema, Promise<T>> body) {
    return database.executeAutocommit(
        createSettings(0),
        access -> {
          TableSchema table = access.getSchema().findTable(tableName);
          return table == null
              ? Promise.failed(new SqlException(SqlState.UNDEFINED_TABLE, tableName))
              : body.apply(access, table);
        });
  }

  private StateMachine createStateMachine(Replica replica, byte[] state) {
    return replica.getGroupId() == Replica.METADATA_GROUP_ID
        ? control.createStateMachine(replica, state)
        : partitionHosts.get(replica.getEventLoop().getIndex()).createStateMachine(replica, state);
  }
}
