package io.kindb.sql.expression;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.type.IntervalStyle;
import io.kindb.sql.type.OutputStyle;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state of the running statement that expressions read. */
public interface EvaluationContext {
  /** Returns the value of {@code $(index + 1)}. */
  @Nullable Object getParameter(int index);

  /** Returns a value that the executor computed beforehand. See {@link BoundSlot}. */
  @Nullable Object getSlot(int index);

  ZoneId getTimeZone();

  default OutputStyle getOutputStyle() {
    return new OutputStyle(getTimeZone(), IntervalStyle.POSTGRES);
  }

  /** Returns the start of the transaction, in microseconds since the Unix epoch. */
  long getTransactionStartMicros();

  /** Returns the start of the statement, in microseconds since the Unix epoch. */
  long getStatementStartMicros();

  /** Returns the current time, in microseconds since the Unix epoch. */
  long getWallClockMicros();

  RandomGenerator getRandom();

  /** Returns the catalog that the statement runs under. */
  Catalog getCatalog();

  /** Applies {@code derivation} to the catalog. The immutable result may be kept for both. */
  default <T> T deriveFromCatalog(Function<Catalog, T> derivation) {
    return derivation.apply(getCatalog());
  }

  String getUserName();

  /** Returns the owner of the SECURITY DEFINER function that is running, or null if none is. */
  default @Nullable String findDefinerName() {
    return null;
  }

  /** Returns the id of the session's role in the catalog, or 0 for an administrator. */
  int getRoleId();

  /** Returns the catalog that has the role's privileges. It may be newer than the statement's. */
  default Catalog getRoleCatalog() {
    return getCatalog();
  }

  String getDatabaseName();

  default NameScope getNameScope() {
    return NameScope.DEFAULT;
  }

  /** Returns the value of {@code pg_backend_pid()}. */
  int getProcessId();

  default List<Statement.DeclareCursor> listCursors() {
    return List.of();
  }

  /** Returns the value that SHOW would print, or null if the setting does not exist. */
  @Nullable String findSetting(String name);

  /** Returns the cache of a statement that evaluates its expressions for many rows, or null. */
  default @Nullable CandidateCache findCandidateCache() {
    return null;
  }

  /** Acts as SET, or as SET LOCAL if {@code isLocal}. */
  void changeSetting(String name, @Nullable String value, boolean isLocal);

  /** Throws if the statement has been cancelled or has ended. */
  default void throwIfCancelled() {}

  /** Warns the client, if there is one. */
  default void sendWarning(SqlException warning) {}

  /** Sends a NOTICE to the client at once, if there is one. */
  default void sendNotice(String message) {}

  /** Reports that a function processes about {@code characterCount} characters. */
  default void recordWork(long characterCount) {}

  /** Reports computed operands that the evaluation retains or, if negative, no longer retains. */
  default void addOperandBytes(long byteCount) {}

  /** Reserves at least {@code byteCount} for the temporary values of the current row, or throws. */
  default void reserveTemporaryBytes(long byteCount) {}

  /** Returns the result of {@code call}, which runs once even if the evaluation is repeated. */
  default @Nullable Object completeVolatileCall(Supplier<@Nullable Object> call) {
    return call.get();
  }

  /** Returns the result of {@code call}. The executor suspends the evaluation until it is ready. */
  default @Nullable Object completeLongCall(LongCall call) {
    return call.computeResultWithinLimit();
  }
}
