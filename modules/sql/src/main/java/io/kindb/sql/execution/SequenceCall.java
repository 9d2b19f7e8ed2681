package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.parser.Identifiers;
import io.kindb.transaction.Database;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A call of a sequence function.
 *
 * @param sequence null if the first operand, the sequence's name, is not a constant
 */
public record SequenceCall(Kind kind, @Nullable Sequence sequence, List<BoundExpression> operands)
    implements Slot.Deferred {
  /** The functions, named as in SQL. */
  public enum Kind {
    NEXTVAL,
    SETVAL,
    CURRVAL,
    LASTVAL
  }

  /** Returns the sequence that {@code text} names, with or without its schema and quotes. */
  public static Sequence resolveSequence(Catalog catalog, NameScope scope, String text) {
    QualifiedName name = Identifiers.parseQualifiedName(text);
    Sequence sequence =
        scope.findObject(
            name.schema(),
            namespace ->
                catalog.sequences().stream()
                    .filter(
                        candidate ->
                            candidate.name().equals(name.name())
                                && candidate.namespace().equals(namespace))
                    .findFirst()
                    .orElse(null));
    if (sequence != null) {
      return sequence;
    }
    throw catalog.tables().stream().anyMatch(table -> table.name().equals(name.name()))
        ? new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a sequence")
        : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (Arrays.asList(operandValues).contains(null)) {
      return Promise.of(Optional.empty());
    }
    SessionSequences lastValues = frame.getSession().getSequenceValues();
    Promise<Long> value =
        switch (kind) {
          case NEXTVAL -> advanceSequence(frame, getSequence(frame, operandValues));
          case SETVAL -> setValue(frame, getSequence(frame, operandValues), operandValues);
          case CURRVAL -> Promise.of(lastValues.getCurrentValue(getSequence(frame, operandValues)));
          case LASTVAL -> Promise.of(lastValues.getLastValue(frame.getCatalog()));
        };
    return value.map(Optional::of);
  }

  @Override
  public boolean isIrreversible() {
    return kind == Kind.SETVAL;
  }

  private Sequence getSequence(Frame frame, @Nullable Object[] operandValues) {
    return sequence != null
        ? sequence
        : resolveSequence(frame.getCatalog(), frame.getNameScope(), (String) operandValues[0]);
  }

  private static Promise<Long> advanceSequence(Frame frame, Sequence target) {
    frame.getSession().checkSequenceWrite(target, frame.getCatalog(), /* isNextValue= */ true);
    Promise<Long> nextValue =
        frame
            .getRowAccess()
            .sendVersionedRequest(
                schema ->
                    requestNextValue(
                        frame, getDefinition(frame, target, schema), schema.getVersion()));
    return frame
        .getRowAccess()
        .interruptOnCancel(nextValue)
        .map(frame::checkRunning)
        .map(value -> frame.getSession().getSequenceValues().recordNextValue(target, value));
  }

  private static Promise<Long> requestNextValue(Frame frame, Sequence target, long catalogVersion) {
    Database database = frame.getExecution().getServices().database();
    return frame
        .getSession()
        .getSequenceValues()
        .verifyCachedValues(database, target, catalogVersion)
        .then(
            _ ->
                database.getNextValue(
                    target,
                    catalogVersion,
                    /* fenced= */ frame.getRowAccess().needsConfirmation()));
  }

  /** Returns {@code target} as {@code schema} has it, which may be later than the statement's. */
  private static Sequence getDefinition(Frame frame, Sequence target, Schema schema) {
    if (schema.equals(frame.getRowAccess().getSchema())) {
      return target;
    }
    return schema.getCatalog().sequences().stream()
        .filter(candidate -> candidate.id() == target.id())
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "sequence \"%s\" was dropped or restarted during the statement"
                        .formatted(target.name())));
  }

  /** Makes the caller wait for a block whose pending bounds exclude {@code value}. */
  private static void checkPendingBounds(Sequence target, long value) {
    if (target.isInBounds(value) && !target.allowsValue(value)) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  private static Promise<Long> setValue(
      Frame frame, Sequence target, @Nullable Object[] operandValues) {
    frame.getSession().checkSequenceWrite(target, frame.getCatalog(), /* isNextValue= */ false);
    long value = (Long) operandValues[1];
    // A statement that can still run again waits without its locks.
    checkPendingBounds(target, value);
    boolean called = operandValues.length < 3 || (Boolean) operandValues[2];
    Database database = frame.getExecution().getServices().database();
    return frame
        .disableRetry()
        .then(
            _ ->
                frame
                    .getRowAccess()
                    .sendVersionedRequest(
                        schema -> {
                          Sequence current = getDefinition(frame, target, schema);
                          checkPendingBounds(current, value);
                          return database.setValue(
                              current,
                              schema.getVersion(),
                              value,
                              called,
                              frame.getExecution()::checkRunning,
                              frame.getSession().getAdvisoryLocks());
                        }))
        .map(
            _ ->
                called
                    ? frame.getSession().getSequenceValues().recordCurrentValue(target, value)
                    : value);
  }
}
