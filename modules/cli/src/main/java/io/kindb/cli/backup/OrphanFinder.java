package io.kindb.cli.backup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the references whose parent is absent at the snapshot. It scans both tables and compares
 * the texts of the keys, which is several times faster than looking up each parent. The server
 * looks them up if the parents' keys do not fit in memory, or if equal keys can have different
 * texts.
 */
final class OrphanFinder {
  /** A string's headers, and its node and slots in a set that is growing. */
  private static final int KEY_OVERHEAD_BYTES = 88;

  private static final long MAX_KEY_SET_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 34);

  private final DumpSnapshotReader snapshot;
  private final Progress progress;

  private String loadedQuery = "";
  private Set<String> parentKeys = Set.of();
  private long keySetBytes;

  OrphanFinder(DumpSnapshotReader snapshot, Progress progress) {
    this.snapshot = snapshot;
    this.progress = progress;
  }

  /** Passes the key of each such row. Consecutive calls for one parent share its scan. */
  void findOrphans(DumpReference reference, DumpSnapshotReader.LineConsumer consumer)
      throws SQLException, IOException {
    String activity =
        "Checking %s for cascades from %s"
            .formatted(reference.child().name(), reference.parent().name());
    progress.printStep("%s", activity);
    List<String> columns = reference.formatChildColumns();
    String source =
        "SELECT %s FROM %s c".formatted(String.join(", ", columns), reference.child().name());
    String condition = String.join(" IS NOT NULL AND ", columns) + " IS NOT NULL";
    if (reference.hasCanonicalText() && loadParentKeys(reference)) {
      snapshot.streamLines(
          "(%s WHERE %s)".formatted(source, condition),
          key -> {
            if (!parentKeys.contains(key)) {
              consumer.acceptLine(key);
            }
            progress.addRows(activity, 1);
          });
    } else {
      snapshot.streamLines(
          "(%s LEFT JOIN %s p ON %s WHERE %s AND p.%s IS NULL)"
              .formatted(
                  source,
                  reference.parent().name(),
                  reference.formatJoinCondition(),
                  condition,
                  reference.listParentColumns().getFirst().name()),
          consumer);
    }
  }

  /** Returns whether the keys of all parents are in memory. */
  private boolean loadParentKeys(DumpReference reference) throws SQLException, IOException {
    List<String> columns =
        reference.listParentColumns().stream().map(DumpTable.DumpColumn::name).toList();
    String query =
        "(SELECT %s FROM %s WHERE %s IS NOT NULL LIMIT %d)"
            .formatted(
                String.join(", ", columns),
                reference.parent().name(),
                String.join(" IS NOT NULL AND ", columns),
                MAX_KEY_SET_BYTES / KEY_OVERHEAD_BYTES + 1);
    if (!query.equals(loadedQuery)) {
      loadedQuery = query;
      parentKeys = new HashSet<>();
      String activity = "Reading the keys of " + reference.parent().name();
      keySetBytes = 0;
      snapshot.streamLines(
          query,
          key -> {
            keySetBytes += KEY_OVERHEAD_BYTES + (long) Character.BYTES * key.length();
            if (keySetBytes <= MAX_KEY_SET_BYTES) {
              parentKeys.add(key);
            }
            progress.addRows(activity, 1);
          });
    }
    return keySetBytes <= MAX_KEY_SET_BYTES;
  }
}
