package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.Statement;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A prepared statement with its parameter values and, once it has started, its result. */
final class Portal implements PlanRun.PlanResolver {
  private final PreparedStatement statement;
  private final @Nullable Object[] parameters;
  private final short[] resultFormats;
  private final Interruption interruption = new Interruption();
  private @Nullable ResultSender sender;
  private boolean suspended;

  /** The number of the session's last savepoint when the statement started. */
  private long savepointNumber;

  Portal(PreparedStatement statement, @Nullable Object[] parameters, short[] resultFormats) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  PortalDescription describe() {
    return new PortalDescription(statement.getDescription().columns(), resultFormats);
  }

  @Nullable Statement findStatement() {
    return statement.findStatement();
  }

  Interruption getInterruption() {
    return interruption;
  }

  long getSavepointNumber() {
    return savepointNumber;
  }

  void setSavepointNumber(long savepointNumber) {
    this.savepointNumber = savepointNumber;
  }

  /** Sends up to {@code rowLimit} rows. {@code starter} runs the statement, on the first call. */
  Promise<Boolean> sendRows(int rowLimit, Supplier<Promise<ResultSender>> starter) {
    return (sender != null ? Promise.of(sender) : starter.get())
        .then(
            started -> {
              sender = started;
              suspended = true;
              return started.sendRows(rowLimit).map(rowsRemain -> finishStep(started, rowsRemain));
            });
  }

  private boolean finishStep(ResultSender started, boolean rowsRemain) {
    suspended = rowsRemain;
    if (!rowsRemain) {
      started.completeCommand();
    }
    return rowsRemain;
  }

  /** Stops the statement if it is still producing rows. */
  void close() {
    if (suspended) {
      interruption.cancel("closing its portal");
    }
  }

  @Override
  public PlanRun.ResolvedPlan resolvePlan(Supplier<Schema> schemaSupplier) {
    return new PlanRun.ResolvedPlan(statement.getPlan(schemaSupplier), parameters);
  }
}
