package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.WaitCounts;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.buffer.CallerWrites;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the nested statements of one {@link StatementAttempt}, each under the newest catalog
 * version.
 *
 * <p>Invariant: the attempt continues only while that version equals its own in the tables that the
 * transaction has written and that the nested statements use. Its plan could otherwise not read or
 * extend the buffer, and its functions' variables would have outdated types.
 */
final class NestedRuns {
  /** Ends the attempt, past the retries of its nested statement. */
  private static final class Supersession extends RuntimeException implements OperationalFailure {
    private static final long serialVersionUID = 1;

    Supersession() {
      super(null, null, false, false);
    }
  }

  private final StatementAttempt attempt;
  private final TransactionState state;
  private final Set<Integer> usedTableIds = new HashSet<>();

  /** The last later version that was equal in {@link #comparedTableIds}. */
  private long comparedVersion;

  private Set<Integer> comparedTableIds = Set.of();
  private boolean hasFixedTargets;

  NestedRuns(StatementAttempt attempt) {
    this.attempt = attempt;
    state = attempt.state;
  }

  /**
   * Returns whether a nested UPDATE or DELETE has waited for a row lock. A repetition of the
   * attempt would select its targets again, and could write rows that did not qualify before the
   * wait.
   */
  boolean hasFixedTargets() {
    return hasFixedTargets;
  }

  <T> Promise<T> executeStatement(
      StatementSettings settings,
      StatementBody<T> body,
      Set<Integer> tableIds,
      @Nullable CallerWrites callerWrites) {
    usedTableIds.addAll(tableIds);
    long selectionCount = state.getTargetSelectionCount();
    long waitCount = countWaits();
    // A version that no partition has confirmed may precede the statement's start.
    return attempt
        .confirmCatalog()
        .then(_ -> startRun(settings, wrapBody(body, callerWrites)))
        .andFinally(
            () -> {
              hasFixedTargets |=
                  state.getTargetSelectionCount() > selectionCount && countWaits() > waitCount;
              state.beginAttempt(attempt.settings, attempt.locksWrites(), false);
            })
        .handle(
            result -> {
              checkBuffer(Set.of());
              return Promise.of(result);
            },
            failure -> {
              if (failure instanceof Supersession) {
                throw new RetryException(RetryException.Reason.CATALOG_SUPERSEDED);
              }
              checkBuffer(Set.of());
              return Promise.failed(failure);
            });
  }

  /** PostgreSQL takes the snapshot only after a wait for a migration. */
  private long countWaits() {
    WaitCounts counts = state.getLockWaitCounts();
    return counts.total() - counts.forMigrations();
  }

  private <T> Promise<T> startRun(StatementSettings settings, StatementBody<T> body) {
    attempt.checkRunning();
    state.recordConfirmedCaller(attempt.getCatalogVersion());
    NestingBlock block = state.findNestingBlock();
    if (block != null) {
      return block.executeNested(settings, body);
    }
    var ownState = new TransactionState(state.getResources(), IsolationLevel.READ_COMMITTED);
    return new StatementRun<>(ownState, CompletionMode.AUTOCOMMIT, settings, body)
        .executeNested()
        .andFinally(ownState::close);
  }

  /** Each attempt at the result checks its catalog version, and reads {@code callerWrites}. */
  private <T> StatementBody<T> wrapBody(
      StatementBody<T> body, @Nullable CallerWrites callerWrites) {
    return new StatementBody<>() {
      @Override
      public TableAccess describeAccess(Schema schema) {
        return body.describeAccess(schema);
      }

      @Override
      public Promise<T> run(RowAccess rows) {
        var nested = (StatementAttempt) rows;
        if (!isEquivalent(nested.schema, Set.of())) {
          throw new Supersession();
        }
        nested.getReads().setCallerWrites(callerWrites);
        return body.run(rows);
      }
    };
  }

  /** Throws unless the attempt can use the buffer, and add rows of {@code writtenTables} to it. */
  void checkBuffer(Collection<TableSchema> writtenTables) {
    if (!isEquivalent(state.getTransactionSchema().getCurrent(), writtenTables)) {
      throw new RetryException(RetryException.Reason.CATALOG_SUPERSEDED);
    }
  }

  private boolean isEquivalent(Schema later, Collection<TableSchema> writtenTables) {
    if (later.getVersion() == attempt.getCatalogVersion()) {
      return true;
    }
    if (!state.getTransactionSchema().followsLatestVersion()) {
      return false;
    }
    var writtenIds = new HashSet<Integer>();
    writtenTables.forEach(table -> writtenIds.add(table.getId()));
    later.getTables().stream()
        .map(TableSchema::getId)
        .filter(state.getBuffer()::mayHaveChanges)
        .forEach(writtenIds::add);
    writtenIds.addAll(usedTableIds);
    if (later.getVersion() != comparedVersion || !comparedTableIds.containsAll(writtenIds)) {
      if (!CheckedCatalog.isUnchanged(
          attempt.schema, later, writtenIds, Set.of(), CheckedCatalog.ObjectScope.RUNNING_BODY)) {
        return false;
      }
      comparedVersion = later.getVersion();
      comparedTableIds = writtenIds;
    }
    return true;
  }
}
