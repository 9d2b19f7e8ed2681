package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.Lsns;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.kvclient.read.PinnedSnapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.ReplicationCommand;
import io.kindb.sql.ast.ReplicationCommand.SnapshotAction;
import io.kindb.sql.execution.RowSource;
import io.kindb.sql.execution.SessionSlots;
import io.kindb.sql.parser.ReplicationParser;
import io.kindb.sql.spill.SpillDirectory;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Executes one session's commands and functions on replication slots, and its import of their
 * snapshots.
 */
final class ReplicationCommands implements SessionSlots {
  private static final String ORDER_SETTING = "kindb.stream_order";
  private static final long DROP_POLL_INTERVAL_MILLIS = 200;

  /** The others allow messages that KinDB has no occasion to send. */
  private static final Set<String> OPTION_NAMES =
      Set.of(
          "proto_version",
          "publication_names",
          "binary",
          "messages",
          "streaming",
          "two_phase",
          "origin");

  private final SqlEngine engine;
  private final SessionState state;
  private final ReplicationSlot.Owner owner;

  /** Keeps an exported snapshot pinned until the session's next command. */
  private @Nullable Transaction exporter;

  private boolean mayHaveTemporarySlots;

  ReplicationCommands(SqlEngine engine, SessionState state, ReplicationSlot.Owner owner) {
    this.engine = engine;
    this.state = state;
    this.owner = owner;
  }

  Promise<StatementResult> executeCommand(ReplicationCommand command, Interruption interruption) {
    releaseExportedSnapshot();
    return engine
        .confirmCatalog()
        .then(
            _ -> {
              checkPrivilege();
              return switch (command) {
                case ReplicationCommand.IdentifySystem _ ->
                    readCurrentLsn()
                        .map(
                            lsn ->
                                createResult(
                                    "IDENTIFY_SYSTEM",
                                    List.of("systemid", "timeline", "xlogpos", "dbname"),
                                    Long.toString(engine.getSlots().getClusterId()),
                                    "1",
                                    Lsns.formatLsn(lsn),
                                    state.getDatabaseName()));
                case ReplicationCommand.CreateSlot create ->
                    createSlot(create, interruption.getCancellation())
                        .map(
                            slot ->
                                createResult(
                                    "CREATE_REPLICATION_SLOT",
                                    List.of(
                                        "slot_name",
                                        "consistent_point",
                                        "snapshot_name",
                                        "output_plugin"),
                                    slot.name(),
                                    Lsns.formatLsn(slot.confirmedLsn()),
                                    findSnapshotName(slot),
                                    ReplicationSlot.PLUGIN_NAME));
                case ReplicationCommand.DropSlot drop ->
                    dropWhenIdle(drop, interruption.getCancellation())
                        .map(_ -> StatementResult.ofTag("DROP_REPLICATION_SLOT"));
                case ReplicationCommand.StartReplication start ->
                    startReplication(start, interruption);
              };
            });
  }

  @Override
  public Promise<Long> createSlot(
      String name, String plugin, boolean isTemporary, Cancellation cancellation) {
    checkPrivilege();
    return createSlot(
            new ReplicationCommand.CreateSlot(name, isTemporary, plugin, SnapshotAction.NOTHING),
            cancellation)
        .map(ReplicationSlot::confirmedLsn);
  }

  private Promise<ReplicationSlot> createSlot(
      ReplicationCommand.CreateSlot create, Cancellation cancellation) {
    if (!create.plugin().equals(ReplicationSlot.PLUGIN_NAME)) {
      throw SqlException.createUnsupported("the output plugin \"%s\"".formatted(create.plugin()))
          .withField(SqlException.Field.HINT, "Use " + ReplicationSlot.PLUGIN_NAME + ".");
    }
    SnapshotAction action = create.snapshotAction();
    Transaction sessionTransaction =
        action == SnapshotAction.USE
            ? state.getBlock().getSnapshotTransaction("CREATE_REPLICATION_SLOT with SNAPSHOT 'use'")
            : null;
    StatementSettings settings = state.createStatementSettings(cancellation);
    mayHaveTemporarySlots |= create.isTemporary();
    return engine
        .getSlots()
        .createSlot(
            create.name(),
            state.getNameScope().databaseId(),
            create.isTemporary(),
            // A subscriber ends the slot of a table's copy at any LSN, and would lose a delayed
            // delete.
            action != SnapshotAction.USE && delaysDeletes(),
            owner,
            () ->
                sessionTransaction != null
                    ? sessionTransaction.takeSnapshot(settings, /* isShared= */ false)
                    : takeOwnSnapshot(settings, action == SnapshotAction.EXPORT),
            cancellation::throwIfCancelled);
  }

  private boolean delaysDeletes() {
    String order = state.findSetting(ORDER_SETTING);
    return switch (order) {
      case null -> true;
      case "", "foreign_keys" -> true;
      case "commit" -> false;
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "%s must be foreign_keys or commit, but is \"%s\"".formatted(ORDER_SETTING, order));
    };
  }

  private Promise<PinnedSnapshot> takeOwnSnapshot(StatementSettings settings, boolean exports) {
    releaseExportedSnapshot();
    exporter = engine.getServices().database().beginTransaction(IsolationLevel.REPEATABLE_READ);
    Promise<PinnedSnapshot> snapshot = exporter.takeSnapshot(settings, exports);
    return exports ? snapshot : snapshot.andFinally(this::releaseExportedSnapshot);
  }

  private static @Nullable String findSnapshotName(ReplicationSlot slot) {
    return slot.snapshot() == null || slot.snapshot().pinId() == 0
        ? null
        : "%016X-1".formatted(slot.snapshot().pinId());
  }

  Promise<Unit> importSnapshot(String name) {
    Transaction transaction = state.getBlock().getSnapshotTransaction("SET TRANSACTION SNAPSHOT");
    return engine
        .getSlots()
        .listSlots()
        .then(
            slots ->
                transaction.importSnapshot(
                    requireNonNull(
                        slots.stream()
                            .filter(slot -> name.equals(findSnapshotName(slot)))
                            .findFirst()
                            .orElseThrow(
                                () ->
                                    new SqlException(
                                        SqlState.INVALID_PARAMETER_VALUE,
                                        "invalid snapshot identifier: \"%s\"".formatted(name)))
                            .snapshot())));
  }

  @Override
  public Promise<Unit> dropSlot(String name) {
    checkPrivilege();
    return engine.getSlots().dropSlot(name, owner);
  }

  private Promise<Unit> dropWhenIdle(ReplicationCommand.DropSlot drop, Cancellation cancellation) {
    return Promise.repeatWhile(
        () -> {
          cancellation.throwIfCancelled();
          return dropSlot(drop.name())
              .handle(
                  _ -> Promise.of(false),
                  failure ->
                      drop.waits()
                              && failure instanceof SqlException error
                              && error.getSqlState() == SqlState.OBJECT_IN_USE
                          ? engine
                              .getServices()
                              .loop()
                              .sleep(DROP_POLL_INTERVAL_MILLIS)
                              .map(_ -> true)
                          : Promise.failed(failure));
        });
  }

  @Override
  public Promise<Long> readCurrentLsn() {
    return engine.getSlots().readCurrentLsn();
  }

  private Promise<StatementResult> startReplication(
      ReplicationCommand.StartReplication start, Interruption interruption) {
    Map<String, String> options = start.options();
    if (!OPTION_NAMES.containsAll(options.keySet())
        || !options.getOrDefault("proto_version", "").matches("[1-4]")
        || !options.containsKey("publication_names")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "pgoutput needs a proto_version from 1 to 4 and publication_names, and has only the options %s, but got %s"
              .formatted(new TreeSet<>(OPTION_NAMES), options));
    }
    boolean isBinary =
        (Boolean)
            TypeCodec.of(SqlType.BOOLEAN)
                .parseText(options.getOrDefault("binary", "false"), state.getTimeZone());
    int databaseId = state.getNameScope().databaseId();
    List<String> publicationNames =
        ReplicationParser.parseNames(requireNonNull(options.get("publication_names")));
    Catalog catalog = engine.getCatalog().selectDatabase(databaseId);
    for (String name : publicationNames) {
      if (catalog.findObject(Publication.class, name).isEmpty()) {
        throw Publication.createUndefinedError(name);
      }
    }
    return engine
        .getSlots()
        .openSlot(
            start.slotName(),
            databaseId,
            owner,
            publicationNames,
            Lsns.parseLsn(start.startLsn()),
            /* joinsTransactions= */ delaysDeletes(),
            engine.getServices().spillDirectory().getDisk(),
            SpillDirectory.NAME,
            interruption.getCancellation()::throwIfCancelled)
        .then(
            reader ->
                new ReplicationStream(
                        state,
                        engine.getServices(),
                        reader,
                        isBinary,
                        Promise.start(interruption::createWait))
                    .runToEnd())
        .map(
            _ -> {
              // A subscriber expects both command tags.
              state.getClient().endCopyOut();
              state.getClient().completeCommand("COPY 0");
              return StatementResult.ofTag("START_REPLICATION");
            });
  }

  /** As {@link #checkPrivilege}, with every revocation that was acknowledged before the call. */
  Promise<Unit> confirmPrivilege() {
    return (state.getRole().isAdministrator() ? Promise.done() : engine.confirmCatalog())
        .map(
            unit -> {
              checkPrivilege();
              return unit;
            });
  }

  void checkPrivilege() {
    state.getRole().getPrivileges().checkPrivilege(Role.Privilege.REPLICATION, "replication slots");
  }

  private void releaseExportedSnapshot() {
    if (exporter != null) {
      exporter.rollback();
      exporter = null;
    }
  }

  void close() {
    releaseExportedSnapshot();
    if (mayHaveTemporarySlots) {
      // After a failure, the periodic cleanup removes them.
      Promise.start(() -> engine.getSlots().dropTemporarySlots(owner));
    }
  }

  private static StatementResult createResult(
      String tag, List<String> columnNames, @Nullable Object... values) {
    return new StatementResult(
        columnNames.stream().map(name -> new ResultColumn(name, SqlType.TEXT, -1, 0, 0)).toList(),
        null,
        RowSource.ofBatch(Promise.of(List.<@Nullable Object[]>of(values))),
        _ -> tag);
  }
}
