package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.transaction.buffer.RowWrite;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an event depends on the writes of actions that are not buffered yet. Those share
 * their checks if they are buffered together, and their rows may then exchange keys. It holds
 * hashes, whose collision only buffers the writes early.
 */
final class UnbufferedActions {
  private LongSet hashes = new LongOpenHashSet(0);

  /**
   * Adds a write of the action on {@code actingEdge}.
   *
   * @param parentOriginKey identifies the parent whose new key the row has taken, or is null
   */
  void addWrite(RowWrite write, Edge actingEdge, byte @Nullable [] parentOriginKey) {
    hashes.add(Keys.computeHash(write.getKey()));
    if (!(write instanceof RowWrite.Put put) || put.oldRow() == null) {
      return;
    }
    for (Edge edge : put.table().getParentEdges()) {
      byte[] prefix = Edges.computeReferencePrefix(edge, put.row());
      if (prefix != null
          && !Arrays.equals(prefix, Edges.computeReferencePrefix(edge, put.oldRow()))) {
        hashes.add(
            parentOriginKey != null && edge.equals(actingEdge)
                ? combineHashes(prefix, parentOriginKey)
                : Keys.computeHash(prefix));
      }
    }
  }

  boolean hasRow(Row row) {
    return hashes.contains(Keys.computeHash(row.key()));
  }

  /**
   * Returns whether a write may have added a reference under {@code prefix}, other than one that
   * follows a different parent to that key.
   */
  boolean hasReference(byte[] prefix, byte[] parentOriginKey) {
    return hashes.contains(Keys.computeHash(prefix))
        || hashes.contains(combineHashes(prefix, parentOriginKey));
  }

  boolean isEmpty() {
    return hashes.isEmpty();
  }

  void clear() {
    hashes = new LongOpenHashSet(0);
  }

  private static long combineHashes(byte[] prefix, byte[] parentOriginKey) {
    return 31 * Keys.computeHash(prefix) + Keys.computeHash(parentOriginKey);
  }
}
