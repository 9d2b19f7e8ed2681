package io.kindb.transaction.constraint;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes what one statement's ON UPDATE CASCADE and SET NULL actions write into children. */
final class UpdateActions {
  private record KeyChange(int foreignKeyId, ByteBuffer oldValues, ByteBuffer newValues) {}

  private final ConstraintErrors errors;
  private final Set<KeyChange> cascadedChanges = new HashSet<>();

  UpdateActions(ConstraintErrors errors) {
    this.errors = errors;
  }

  /**
   * Records that an action has changed a key that has children. If it makes the same change twice,
   * rows are exchanging keys on a cycle of foreign keys, which would never end. PostgreSQL refuses
   * every exchange of keys with 23505.
   */
  void recordCascadedChange(Edge edge, Row oldParent, Row newParent) {
    var change =
        new KeyChange(
            edge.getForeignKey().id(),
            Edges.encodeReferencedValues(edge, oldParent),
            Edges.encodeReferencedValues(edge, newParent));
    if (!cascadedChanges.add(change)) {
      throw errors.createDuplicateKey(edge.getParent(), Edges.findParentIndex(edge), newParent);
    }
  }

  /** Returns {@code childValues} after the action of {@code edge}. */
  @Nullable Object[] computeValues(
      Edge edge, Row oldParent, Row newParent, @Nullable Object[] childValues) {
    ForeignKey foreignKey = edge.getForeignKey();
    List<Column> columns = edge.getChild().getTable().columns();
    boolean cascades = foreignKey.onUpdate() == ReferentialAction.CASCADE;
    @Nullable Object[] values = childValues.clone();
    for (int index = 0; index < foreignKey.childColumnIds().size(); index++) {
      int columnId = foreignKey.childColumnIds().get(index);
      Object value = cascades ? newParent.values()[foreignKey.parentColumnIds().get(index)] : null;
      values[columnId] =
          value == null ? null : errors.convertValue(columns.get(columnId).type(), value);
    }
    // A narrower column may round the new key to the removed one.
    byte[] removedPrefix = Edges.computeChangedPrefix(edge, oldParent, newParent);
    KeyCodec codec = edge.getReverseIndex().getKeyCodec();
    if (removedPrefix != null
        && Arrays.equals(removedPrefix, Edges.computeUniqueKey(codec, values))) {
      throw errors.createStillReferenced(edge, oldParent);
    }
    edge.getChild().getGeneratedValues().updateValues(childValues, values);
    return values;
  }
}
