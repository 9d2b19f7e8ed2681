package io.kindb.server;

import io.kindb.cascade.CascadeLister;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.ClusterSettings;
import io.kindb.control.SchemaChanger;
import io.kindb.control.node.ControlNode;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.sequence.SequenceGenerator;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.sql.activity.ActivityCollector;
import io.kindb.sql.activity.ActivityMonitor;
import io.kindb.sql.activity.ConnectionLimiter;
import io.kindb.sql.bind.QueryInspector;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.ddl.DefinitionUpgrader;
import io.kindb.sql.ddl.SqlRowEvaluator;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.plan.Planner;
import io.kindb.sql.session.SessionDefaults;
import io.kindb.sql.session.SessionDirectory;
import io.kindb.sql.session.SessionFactory;
import io.kindb.sql.session.SqlEngine;
import io.kindb.sql.spill.SpillDirectory;
import io.kindb.sql.statistics.SizeEstimator;
import io.kindb.sql.statistics.StatisticsCache;
import io.kindb.sql.statistics.StatisticsCollector;
import io.kindb.sql.system.CatalogFunctions;
import io.kindb.sql.system.SystemRelations;
import io.kindb.sql.system.SystemSources;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.audit.AuditWorker;
import io.kindb.transaction.audit.Auditor;
import io.kindb.transaction.audit.ClusterAuditor;
import io.kindb.transaction.database.ClusterDatabase;
import io.kindb.transaction.execution.NodeResources;
import io.kindb.transaction.undo.ClusterDeleteHistory;
import io.kindb.transaction.undo.DeleteArchive;
import java.util.stream.Collectors;

/** Builds each loop's SQL engine, on the resources that all loops of a node share. */
final class SqlLayer {
  /** The parts of one event loop that the node and its status reports use. */
  record LoopEngine(
      SessionFactory sessionFactory,
      ClusterDatabase database,
      ActivityMonitor monitor,
      ActivityCollector collector,
      ReplicationSlots slots) {}

  /** Never modified after its creation, so simulated nodes can share it. */
  private static final FunctionRegistry FUNCTIONS = createFunctions();

  private final NodeRuntime runtime;
  private final SchemaRegistry schemas;
  private final ControlNode control;
  private final StatisticsCache tableStatistics = new StatisticsCache();
  private final RowEvaluator rowEvaluator;
  private final NodeResources resources;

  SqlLayer(NodeRuntime runtime, SchemaRegistry schemas, ControlNode control) {
    this.runtime = runtime;
    this.schemas = schemas;
    this.control = control;
    SpillDirectory.deleteAllFiles(runtime.getDisk());
    this.rowEvaluator = new SqlRowEvaluator(FUNCTIONS, runtime::getWallClockMicros);
    this.resources = new NodeResources(rowEvaluator);
  }

  RowEvaluator getRowEvaluator() {
    return rowEvaluator;
  }

  LoopEngine createEngine(Gateway gateway, DeleteArchive deleteArchive) {
    EventLoop loop = gateway.loop();
    int loopCount = runtime.getEventLoops().size();
    var database = new ClusterDatabase(gateway, resources);
    var directory = new SessionDirectory(runtime, loop, gateway.cluster()::listSqlNodeIds);
    var monitor = new ActivityMonitor(loop, runtime::getWallClockMicros);
    var collector =
        new ActivityCollector(
            runtime,
            loop,
            gateway.cluster()::listSqlNodeIds,
            gateway.cluster()::isNodeDeadOrRemoved,
            monitor,
            directory::describeSessions);
    AuditWorker.serveSlices(loop, new Auditor(gateway, rowEvaluator));
    var slots =
        new ReplicationSlots(
            gateway,
            control.getClient(loop),
            control::getClusterId,
            () ->
                collector
                    .listSessions()
                    .map(
                        list ->
                            list.sessions().stream()
                                .map(
                                    session ->
                                        new ReplicationSlot.Owner(
                                            session.processId(), session.sessionStartMicros()))
                                .collect(Collectors.toSet())));
    var sources =
        new SystemSources(
            control.getInspector(loop),
            () -> CascadeLister.listCascades(gateway),
            new ClusterAuditor(gateway)::audit,
            sequence -> SequenceGenerator.readCounter(gateway, sequence),
            collector,
            new SizeEstimator(gateway, control.getInspector(loop))::estimateSizes,
            slots::listSlots,
            new ClusterDeleteHistory(gateway, database, deleteArchive, resources::createErrors),
            SqlEngine.listSettingNames());
    SchemaChanger schemaChanger = control.getSchemaChanger(gateway, rowEvaluator);
    var analyzer = new QueryInspector(FUNCTIONS, new SystemRelations(sources));
    if (loop.getIndex() == 0) {
      new DefinitionUpgrader(loop, schemas, schemaChanger, analyzer, control::isMetadataLeader)
          .watchCatalog();
      slots.scheduleClockAdvance();
      slots.scheduleCleanup(control::isMetadataLeader);
    }
    var engine =
        new SqlEngine(
            new ExecutionServices(loop, runtime::getWallClockMicros, database, runtime.getDisk()),
            directory,
            schemas,
            new Planner(
                FUNCTIONS,
                new SystemRelations(sources),
                new StatisticsCollector(gateway, tableStatistics)),
            new DdlExecutor(
                schemaChanger,
                FUNCTIONS,
                analyzer,
                sequence -> SequenceGenerator.readCounter(gateway, sequence),
                gateway.clusterVersion()),
            this::getSessionDefaults,
            monitor,
            collector::listSessions,
            new ConnectionLimiter(runtime, loop, gateway.cluster()::listSqlNodeIds),
            slots,
            loopCount);
    return new LoopEngine(engine, database, monitor, collector, slots);
  }

  private SessionDefaults getSessionDefaults() {
    ClusterSettings settings = control.getSettings();
    return new SessionDefaults(settings.getCascadeWaitMillis(), settings.getSlowStatementMillis());
  }

  private static FunctionRegistry createFunctions() {
    FunctionRegistry functions = BuiltinFunctions.createRegistry();
    CatalogFunctions.register(functions);
    return functions;
  }
}
