package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Updates one row by its primary key without reading it, and emits an empty row. Whatever is not a
 * successful update of one row is left to {@code fallback}, so that alone produces errors.
 *
 * @param conditions the rest of the WHERE clause
 */
public record UpdateByKey(
    KeyLookup lookup,
    List<IndexScan.Bound> conditions,
    List<Assignment> assignments,
    Update fallback)
    implements Operator {
  /** How an assignment uses its operand. */
  public enum Kind {
    SET,
    ADD,
    SUBTRACT
  }

  /** {@code operand} reads no column and no slot, and is not volatile. */
  public record Assignment(Column column, Kind kind, BoundExpression operand) {}

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return submitPatch(frame)
        ? RowSource.ofBatch(Promise.of(DeleteByKey.ONE_ROW))
        : fallback.openMeasured(frame, rowLimit);
  }

  private boolean submitPatch(Frame frame) {
    List<@Nullable Object[]> keys;
    RowPatch patch;
    try {
      keys = lookup.key().evaluatePrefixes(frame, Frame.EMPTY_ROW);
      patch = createPatch(frame);
    } catch (SqlException _) {
      return false; // The error counts only if a row matches.
    }
    return !keys.isEmpty()
        && patch != null
        && frame.getRowWrites().offerPatch(lookup.source().table(), keys.getFirst(), patch);
  }

  private @Nullable RowPatch createPatch(Frame frame) {
    var patch =
        new RowPatch(new ArrayList<>(conditions.size()), new ArrayList<>(assignments.size()));
    for (IndexScan.Bound condition : conditions) {
      RowProjection.Condition encoded = condition.encodeCondition(frame, Frame.EMPTY_ROW);
      if (encoded == null) {
        return null;
      }
      patch.conditions().add(encoded);
    }
    var writer = new ByteWriter(128);
    long byteCount = 0;
    for (Assignment assignment : assignments) {
      Column column = assignment.column;
      Object value = assignment.operand.evaluate(Frame.EMPTY_ROW, frame);
      if (value == null) {
        patch.assignments().add(new RowPatch.SetValue(column.id(), null));
      } else if (assignment.kind == Kind.SET) {
        writer.truncate(0);
        ValueCodec.writeValue(writer, column.type().dataType(), value);
        byteCount += writer.getSize();
        patch.assignments().add(new RowPatch.SetValue(column.id(), writer.toByteArray()));
      } else {
        long amount = (Long) value;
        if (amount == Long.MIN_VALUE) {
          return null;
        }
        patch
            .assignments()
            .add(
                new RowPatch.AddInteger(
                    column.id(), assignment.kind == Kind.ADD ? amount : -amount));
      }
      if (byteCount > RowCodec.MAX_PAYLOAD_LENGTH) {
        return null;
      }
    }
    return patch;
  }

  @Override
  public PlanDescription describe() {
    PlanDescription description = fallback.describe();
    return new PlanDescription(
        description.title(),
        List.of("Evaluated by the row's partition at commit, if possible"),
        description.children());
  }
}
