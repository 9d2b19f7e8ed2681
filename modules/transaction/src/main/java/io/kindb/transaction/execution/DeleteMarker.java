package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.state.KeyMap;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a commit request the {@link DeleteIntent} of each partition in which it deletes. */
final class DeleteMarker {
  private DeleteMarker() {}

  static void markDeletes(
      WriteBuffer buffer, List<RowDelta> deltas, CommitRequest request, int roleId) {
    Function<byte[], DeleteIntent> intents = key -> request.addDeleteIntent(key, null, roleId);
    var deletes = new ArrayList<RowDelta>(0);
    var updates = new ArrayList<RowDelta>(0);
    for (RowDelta delta : deltas) {
      RowChange change = delta.change();
      Row base = change.base();
      if (base == null) {
        if (change.kind() == RowChange.Kind.BLIND_DELETE) {
          var _ = intents.apply(change.key());
        }
      } else if (base.isSameRow(change.row())) {
        updates.add(delta);
      } else {
        RowChange delete = findDelete(buffer, base);
        if (delete != null) {
          deletes.add(delta);
          DeleteIntent intent = intents.apply(change.key());
          if (!change.kind().createsTombstone()) {
            (delete.cascaded() ? intent.descendantKeys() : intent.rootKeys()).add(change.key());
          }
        }
      }
    }
    if (!deletes.isEmpty() && !updates.isEmpty()) {
      Set<byte[]> parentKeys = collectReferencedKeys(deletes);
      for (RowDelta update : updates) {
        if (clearsReference(update, parentKeys)) {
          intents.apply(update.change().key()).nulledKeys().add(update.change().key());
        }
      }
    }
  }

  /** Returns the change that has deleted {@code base}, perhaps under a new primary key, or null. */
  private static @Nullable RowChange findDelete(WriteBuffer buffer, Row base) {
    RowChange removal = buffer.findRemoval(base);
    while (removal != null && removal.rekeyed()) {
      removal = buffer.findRemoval(buffer.getMovedRow(removal));
    }
    return removal;
  }

  private static Set<byte[]> collectReferencedKeys(List<RowDelta> deletes) {
    Set<byte[]> keys = KeyMap.createLookupSet();
    for (RowDelta delete : deletes) {
      keys.addAll(Edges.listReferencedKeys(delete.table(), requireNonNull(delete.change().base())));
    }
    return keys;
  }

  /** Any edge counts, since a framework may clear the references itself before it deletes. */
  private static boolean clearsReference(RowDelta update, Set<byte[]> parentKeys) {
    for (Edge edge : update.table().getParentEdges()) {
      byte[] oldKey = Edges.computeParentKey(edge, requireNonNull(update.change().base()));
      if (oldKey != null
          && parentKeys.contains(oldKey)
          && Edges.computeParentKey(edge, requireNonNull(update.getNewRow())) == null) {
        return true;
      }
    }
    return false;
  }
}
