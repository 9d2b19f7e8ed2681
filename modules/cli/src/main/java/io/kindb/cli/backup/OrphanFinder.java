package io.kindb.cli.backup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the references whose parent is absent at the snapshot. It scans both tables and compares
 * 64-bit hashes of the keys, which is several times faster than looking up each parent. The server
 * looks them up if the hashes do not fit in memory, or if equal keys can have different texts.
 */
final class OrphanFinder {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The set takes up to 32 bytes for each hash while it grows. */
  private static final long MAX_HASH_COUNT =
      Math.min(Runtime.getRuntime().maxMemory() / 64, 1 << 29);

  private final SnapshotReader snapshot;
  private final Progress progress;

  private String loadedQuery = "";
  private LongOpenHashSet parentHashes = new LongOpenHashSet();
  private long parentCount;

  OrphanFinder(SnapshotReader snapshot, Progress progress) {
    this.snapshot = snapshot;
    this.progress = progress;
  }

  /** Reports the key of each such reference. Consecutive calls for one parent share its scan. */
  void findOrphans(DumpReference reference, Consumer<String> keyConsumer)
      throws SQLException, IOException {
    String activity =
        "Checking %s for cascades from %s"
            .formatted(reference.child().name(), reference.parent().name());
    progress.printStep("%s", activity);
    List<String> columns = reference.formatChildColumns();
    String source =
        "SELECT %s FROM %s c".formatted(String.join(", ", columns), reference.child().name());
    String condition = String.join(" IS NOT NULL AND ", columns) + " IS NOT NULL";
    if (reference.hasCanonicalText() && loadParentHashes(reference)) {
      snapshot.streamLines(
          "(%s WHERE %s)".formatted(source, condition),
          key -> {
            if (!parentHashes.contains(HASHER.hashCharsToLong(key))) {
              keyConsumer.accept(key);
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
          keyConsumer::accept);
    }
  }

  /** Returns whether the hashes of all parents are in memory. */
  private boolean loadParentHashes(DumpReference reference) throws SQLException, IOException {
    List<String> columns =
        reference.listParentColumns().stream().map(DumpTable.DumpColumn::name).toList();
    String query =
        "(SELECT %s FROM %s WHERE %s IS NOT NULL LIMIT %d)"
            .formatted(
                String.join(", ", columns),
                reference.parent().name(),
                String.join(" IS NOT NULL AND ", columns),
                MAX_HASH_COUNT);
    if (!query.equals(loadedQuery)) {
      loadedQuery = query;
      parentHashes = new LongOpenHashSet();
      String activity = "Reading the keys of " + reference.parent().name();
      parentCount = 0;
      snapshot.streamLines(
          query,
          key -> {
            parentHashes.add(HASHER.hashCharsToLong(key));
            parentCount++;
            progress.addRows(activity, 1);
          });
    }
    return parentCount < MAX_HASH_COUNT;
  }
}
