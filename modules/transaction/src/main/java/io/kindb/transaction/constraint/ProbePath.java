package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import io.kindb.transaction.buffer.RowReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The way from a deleted row to a possible descendant, whose last rows may not have been read. */
sealed interface ProbePath {
  /** Returns the prefix of the entries that reference the last row, or null if none can. */
  byte @Nullable [] computeChildrenPrefix(Edge childEdge);

  /** Yields the rows of the path, or nothing if one of its entries is stale (I1). */
  Promise<Optional<RowPath>> confirmRows(RowReader reader);

  /** A path whose rows have all been read. */
  record Confirmed(RowPath rows) implements ProbePath {
    @Override
    public byte @Nullable [] computeChildrenPrefix(Edge childEdge) {
      return childEdge.computeChildrenPrefix(rows.getRow().values());
    }

    @Override
    public Promise<Optional<RowPath>> confirmRows(RowReader reader) {
      return Promise.of(Optional.of(rows));
    }
  }

  /** A deleted row that is still being read. It continues only on edges to its primary key. */
  record PendingRoot(byte[] key, Promise<Row> row) implements ProbePath {
    @Override
    public byte[] computeChildrenPrefix(Edge childEdge) {
      return Keys.replaceRelation(key, childEdge.getForeignKey().reverseIndexId());
    }

    @Override
    public Promise<Optional<RowPath>> confirmRows(RowReader reader) {
      return row.map(root -> Optional.of(new RowPath(root, null)));
    }
  }

  /** A path that ends with an entry. It continues only on edges that reference the primary key. */
  final class Unconfirmed implements ProbePath {
    private final ProbePath parent;
    private final Edge edge;
    private final byte[] entryKey;
    private @Nullable Promise<Optional<RowPath>> confirmation;

    Unconfirmed(ProbePath parent, Edge edge, byte[] entryKey) {
      this.parent = parent;
      this.edge = edge;
      this.entryKey = entryKey;
    }

    @Override
    public byte[] computeChildrenPrefix(Edge childEdge) {
      return Keys.replaceRelation(getRowKey(), childEdge.getForeignKey().reverseIndexId());
    }

    /** Reads all rows of the path in one round, and each only once. */
    @Override
    public Promise<Optional<RowPath>> confirmRows(RowReader reader) {
      if (confirmation == null) {
        Promise<Optional<RowPath>> parentRows = parent.confirmRows(reader);
        confirmation =
            reader
                .getRows(edge.getChild(), List.of(getRowKey()))
                .then(rows -> parentRows.map(path -> appendRow(path, rows.getFirst())));
      }
      return confirmation;
    }

    private Optional<RowPath> appendRow(Optional<RowPath> parentRows, @Nullable Row row) {
      return row != null && edge.getReverseIndex().confirmEntry(entryKey, row)
          ? parentRows.map(path -> new RowPath(row, path))
          : Optional.empty();
    }

    private byte[] getRowKey() {
      return Keys.getRowKey(entryKey, edge.getChild().getId());
    }
  }
}
