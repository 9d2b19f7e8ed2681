package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.execution.Batches;
import io.kindb.sql.execution.Frame;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.RoutineRunner;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.routine.Programs;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowAccess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the functions, triggers and DO blocks of one session share. */
final class SessionRoutines {
  private static final int MAX_HELD_NOTICE_COUNT = 100;
  private static final int MAX_HELD_NOTICE_LENGTH = 32 << 10;

  final SqlEngine engine;
  final SessionState state;

  /** The notices of the current attempt, which a repetition would send again. */
  private final List<Runnable> heldNotices = new ArrayList<>(0);

  /** See {@link RoutineRunner#getObservedTableIds}. */
  final Set<Integer> observedTableIds = new HashSet<>(0);

  private long noticeCount;
  private long heldNoticeLength;

  private long callBytes;
  private @Nullable MemoryAccount callMemory;

  SessionRoutines(SqlEngine engine, SessionState state) {
    this.engine = engine;
    this.state = state;
  }

  Programs getPrograms() {
    return engine.getPrograms();
  }

  /** Counts {@code byteCount}, which may be negative, for the calls in progress. */
  void reserveMemory(long byteCount) {
    callBytes += byteCount;
    if (callMemory == null && callBytes > MemoryReservation.UNRESERVED_BYTES) {
      callMemory = state.getAccount().openAccount(MemoryUse.SORTS);
    }
    if (callMemory == null) {
      return;
    }
    if (callBytes == 0) {
      callMemory.close();
      callMemory = null;
    } else if (byteCount > 0) {
      MemoryRefusals.resizeOrRefuse(callMemory, callBytes);
    } else {
      callMemory.forceResize(Math.min(callBytes, callMemory.getSizeBytes()));
    }
  }

  void holdNotice(boolean isWarning, SqlException notice) {
    heldNotices.add(
        () ->
            state.sendNotice(
                isWarning ? SessionClient.Severity.WARNING : SessionClient.Severity.NOTICE,
                notice));
    noticeCount++;
    heldNoticeLength += measureNotice(notice);
    if (heldNotices.size() == MAX_HELD_NOTICE_COUNT || heldNoticeLength >= MAX_HELD_NOTICE_LENGTH) {
      sendNotices();
    }
  }

  static long measureNotice(SqlException notice) {
    return String.valueOf(notice.getMessage()).length()
        + notice.getFields().values().stream().mapToLong(String::length).sum();
  }

  void sendNotices() {
    heldNotices.forEach(Runnable::run);
    discardNotices();
  }

  /** Returns an action that discards the notices which are held after this call. */
  Runnable createNoticeCheckpoint() {
    long earlierCount = noticeCount;
    return () -> {
      for (; noticeCount > earlierCount && !heldNotices.isEmpty(); noticeCount--) {
        heldNotices.removeLast();
      }
    };
  }

  void discardNotices() {
    heldNotices.clear();
    heldNoticeLength = 0;
  }

  /** Fires the block's deferred triggers, and those that they cause. */
  Promise<Unit> fireDeferredTriggers(Cancellation cancellation) {
    DeferredTriggers deferred = state.getBlock().getDeferredTriggers();
    return Promise.repeatWhile(
        () -> {
          List<RoutineRunner.Firing> firings = deferred.takePending();
          return firings.isEmpty()
              ? Promise.of(false)
              : fireAsStatement(_ -> firings, cancellation).map(_ -> true);
        });
  }

  /** Fires the BEFORE or else the AFTER triggers of a TRUNCATE, in the session's block. */
  Promise<Unit> fireTruncateTriggers(
      List<QualifiedName> tableNames, boolean isBefore, Cancellation cancellation) {
    return fireAsStatement(
        schema ->
            tableNames.stream().map(name -> createTruncateFiring(schema, name, isBefore)).toList(),
        cancellation);
  }

  private RoutineRunner.Firing createTruncateFiring(
      Schema schema, QualifiedName name, boolean isBefore) {
    NameScope scope = state.getNameScope();
    Table table =
        ((CatalogRelation.OfTable)
                requireNonNull(
                    CatalogRelation.findRelation(
                        schema.getCatalog(scope.databaseId()), scope, name)))
            .table();
    return RoutineRunner.Firing.forStatement(
        schema.getTable(table.id()),
        Trigger.selectTriggers(table, Trigger.Event.TRUNCATE, Set.of()).stream()
            .filter(trigger -> trigger.isBefore() == isBefore)
            .toList(),
        Trigger.Event.TRUNCATE);
  }

  private Promise<Unit> fireAsStatement(
      Function<Schema, List<RoutineRunner.Firing>> firingLister, Cancellation cancellation) {
    var checkpoint = new SessionCheckpoint(state);
    return state
        .getBlock()
        .executeStatement(
            state.createStatementSettings(cancellation),
            rows -> {
              checkpoint.beginAttempt();
              return fireTriggers(firingLister.apply(rows.getSchema()), rows, cancellation);
            })
        .andFinally(this::sendNotices);
  }

  /** As in PostgreSQL, a trigger that the block has dropped meanwhile does not fire. */
  private Promise<Unit> fireTriggers(
      List<RoutineRunner.Firing> firings, RowAccess rows, Cancellation cancellation) {
    var calls = new RoutineCalls(this, cancellation, RoutineUse.ANY, /* allowsWrites= */ true);
    var execution =
        new StatementExecution(
            engine.getServices(),
            new Invocation(state, rows, null, new Object[0], cancellation, null, calls),
            List.of());
    Set<Integer> triggerIds =
        rows.getSchema().getCatalog().tables().stream()
            .flatMap(table -> table.triggers().stream())
            .map(Trigger::id)
            .collect(Collectors.toSet());
    return Batches.forEachSerially(
            firings,
            firing ->
                Batches.forEachSerially(
                    firing.triggers(),
                    trigger ->
                        triggerIds.contains(trigger.id())
                            ? fireTrigger(calls, execution.getRootFrame(), firing, trigger)
                            : Promise.done()))
        .andFinally(execution::close);
  }

  /** The WHEN of a deferred row trigger was tested as its row was written. */
  private static Promise<Unit> fireTrigger(
      RoutineCalls calls, Frame frame, RoutineRunner.Firing firing, Trigger trigger) {
    return (trigger.isForStatement()
            ? calls.testCondition(frame, firing, trigger)
            : Promise.of(true))
        .then(
            holds ->
                holds
                    ? calls.fireTrigger(frame, firing, trigger).map(_ -> Unit.VALUE)
                    : Promise.done());
  }
}
