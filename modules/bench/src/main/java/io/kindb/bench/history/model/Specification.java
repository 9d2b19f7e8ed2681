package io.kindb.bench.history.model;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.Transition.Accepted;
import io.kindb.bench.history.model.Transition.Rejected;
import io.kindb.bench.jdbc.FailureKind;

/** Decides whether an exchange can take effect in a state of {@code family}. */
public record Specification(Family family) {
  /** An exchange with an unknown outcome is applied as if it had succeeded. */
  public Transition applyExchange(FamilyState state, Exchange exchange, DeleteAction linkAction) {
    Response response = exchange.response();
    if (!response.hasSucceeded() && !response.hasUnknownOutcome()) {
      return applyError(state, exchange, linkAction);
    }
    return switch (exchange.request()) {
      case Insert(RowGroup group, RowGroup parent) ->
          checkRowCount(state, group, response, state.insertGroup(group, parent));
      case Reparent(RowGroup group, RowGroup parent) ->
          checkRowCount(state, group, response, state.reparentGroup(group, parent));
      case Delete(RowGroup group) ->
          checkRowCount(state, group, response, state.deleteGroup(group, linkAction));
      case Transfer(long amount) ->
          new Accepted(
              new FamilyState(state.rows(), state.deletedGroups(), state.balance() + amount));
      case Read _ -> state.readSnapshot(requireNonNull(response.snapshot()));
    };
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

  private static Transition applyError(
      FamilyState state, Exchange exchange, DeleteAction linkAction) {
    String sqlState = exchange.response().sqlState();
    if (sqlState.equals(FailureKind.UNIQUE_VIOLATION)
        && exchange.request() instanceof Insert insert) {
      // An insert is repeated only after a refusal.
      return new Rejected(state.classifyUnexpectedRow(insert.group()));
    }
    RowStates rows = state.rows();
    boolean violatesForeignKey =
        switch (exchange.request()) {
          case Insert(RowGroup _, RowGroup parent) -> parent != null && rows.includesAbsent(parent);
          case Reparent(RowGroup group, RowGroup parent) ->
              rows.includesPresent(group) && rows.includesAbsent(parent);
          case Delete(RowGroup group) -> state.isRestricted(group, linkAction);
          case Transfer _, Read _ -> false;
        };
    return violatesForeignKey && sqlState.equals(FailureKind.FOREIGN_KEY_VIOLATION)
        ? new Accepted(state)
        : new Rejected(Guarantee.CORRECT_ERRORS);
  }
}
