package io.kindb.bench.history.model;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.history.model.FamilyRequest.Block;
import io.kindb.bench.history.model.FamilyRequest.ChangeKey;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.ListTasks;
import io.kindb.bench.history.model.FamilyRequest.Lookup;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.Transition.Accepted;
import io.kindb.bench.history.model.Transition.Rejected;
import io.kindb.bench.jdbc.FailureKind;
import java.util.List;

/** Decides whether an exchange can take effect in a state of {@code family}. */
public record Specification(Family family) {
  private static final List<RowGroup> ALL_GROUPS = List.of(RowGroup.values());

  /** An exchange with an unknown outcome is applied as if it had succeeded. */
  public Transition applyExchange(FamilyState state, Exchange exchange, DeleteAction linkAction) {
    Response response = exchange.response();
    if (!response.hasSucceeded() && !response.hasUnknownOutcome()) {
      return applyError(state, exchange.request(), response.sqlState(), linkAction);
    }
    return switch (exchange.request()) {
      case Insert(RowGroup group, RowGroup parent) ->
          checkRowCount(state, group, response, state.insertGroup(group, parent, linkAction));
      case Reparent(RowGroup group, RowGroup parent) ->
          checkRowCount(state, group, response, state.reparentGroup(group, parent, linkAction));
      case Delete(RowGroup group) ->
          checkRowCount(state, group, response, state.deleteGroup(group, linkAction));
      case ChangeKey(RowGroup group) ->
          checkRowCount(state, group, response, state.changeKey(group));
      case Transfer(long amount) -> new Accepted(state.addBalance(amount));
      case Block(FamilyRequest write, Transfer(long amount), boolean _) -> {
        boolean hasTransfer = response.rowCount() > 0 || response.hasUnknownOutcome();
        yield applyExchange(
            state.addBalance(hasTransfer ? amount : 0), new Exchange(write, response), linkAction);
      }
      case ListTasks(RowGroup project) -> checkTaskCount(state, project, response.rowCount());
      case Lookup(RowGroup group) ->
          state.readGroups(List.of(group), requireNonNull(response.snapshot()));
      case Read _ -> state.readGroups(ALL_GROUPS, requireNonNull(response.snapshot()));
    };
  }

  /** Completes the cascade of {@code delete}, which is possible only while its rows are absent. */
  public Transition applyCascadeCompletion(FamilyState state, FamilyRequest delete) {
    return state.completeCascade(requireNonNull(FamilyRequest.findWrittenGroup(delete)));
  }

  private Transition checkRowCount(
      FamilyState state, RowGroup group, Response response, Transition write) {
    if (response.hasUnknownOutcome() || response.rowCount() == family.getRowCount(group)) {
      return write;
    }
    if (state.rows().includesAbsent(group)) {
      return response.rowCount() == 0 ? new Accepted(state) : write;
    }
    return new Rejected(
        response.rowCount() == 0 ? state.classifyMissingRow() : Guarantee.ATOMICITY);
  }

  private Transition checkTaskCount(FamilyState state, RowGroup project, int rowCount) {
    int minRowCount = 0;
    int maxRowCount = 0;
    for (RowGroup group : RowGroup.values()) {
      if (group.getTable() == HistoryTable.TASKS
          && state.rows().includesReference(group, project)) {
        minRowCount += state.rows().includesAbsent(group) ? 0 : family.width();
        maxRowCount += family.width();
      }
    }
    if (rowCount > maxRowCount) {
      return new Rejected(Guarantee.NO_REAPPEARANCE);
    }
    return rowCount < minRowCount ? new Rejected(state.classifyMissingRow()) : new Accepted(state);
  }

  private static Transition applyError(
      FamilyState state, FamilyRequest request, String sqlState, DeleteAction linkAction) {
    if (request instanceof Block block) {
      return applyError(state, block.write(), sqlState, linkAction);
    }
    RowStates rows = state.rows();
    if (sqlState.equals(FailureKind.UNIQUE_VIOLATION) && request instanceof Insert insert) {
      return rows.includesPresent(insert.group())
          ? new Accepted(state)
          : new Rejected(state.classifyUnexpectedRow(insert.group()));
    }
    boolean violatesForeignKey =
        switch (request) {
          case Insert(RowGroup _, RowGroup parent) ->
              parent != null && state.mayLackOriginalKey(parent);
          case Reparent(RowGroup group, RowGroup parent) ->
              rows.includesPresent(group) && state.mayLackOriginalKey(parent);
          case Delete(RowGroup group) -> state.isRestricted(group, linkAction);
          case ChangeKey _, Transfer _, Block _, ListTasks _, Lookup _, Read _ -> false;
        };
    return violatesForeignKey && sqlState.equals(FailureKind.FOREIGN_KEY_VIOLATION)
        ? new Accepted(state)
        : new Rejected(Guarantee.CORRECT_ERRORS);
  }
}
