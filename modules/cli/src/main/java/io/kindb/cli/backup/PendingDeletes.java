package io.kindb.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Completes, in a dump, the cascades that were running at its snapshot.
 *
 * <p>Under a validated key, each reference without a parent is an unfinished cascade step. A NOT
 * VALID key also has dangling references, so the server lists its steps, from the snapshot's
 * tombstones. The search starts at those references and follows the CASCADE edges, all at the
 * snapshot. It holds the keys of the pending-delete parents in memory.
 */
final class PendingDeletes {
  private static final int LOOKUP_BATCH_SIZE = 1_000;

  /**
   * One foreign key's references to deleted or pending-delete rows, each as a line of COPY fields.
   */
  private record RemovedKeys(DumpReference reference, Set<String> keys, Deque<String> unvisited) {
    void addKey(@Nullable String key) {
      if (key != null && keys.add(key)) {
        unvisited.add(key);
      }
    }
  }

  private final DumpSnapshotReader snapshot;
  private final Progress progress;
  private final List<RemovedKeys> foreignKeys;

  /** For each SET NULL key, the fields that its timestamp triggers assign, by their indexes. */
  private final Map<Long, Map<Integer, String>> timestampsByOid = new HashMap<>();

  private PendingDeletes(
      DumpSnapshotReader snapshot, List<DumpReference> references, Progress progress) {
    this.snapshot = snapshot;
    this.progress = progress;
    foreignKeys =
        references.stream()
            .sorted(Comparator.comparing(reference -> reference.parent().name()))
            .map(reference -> new RemovedKeys(reference, new HashSet<>(), new ArrayDeque<>()))
            .toList();
  }

  static PendingDeletes findDeletes(
      DumpSnapshotReader snapshot, List<DumpReference> references, Progress progress)
      throws SQLException, IOException {
    var deletes = new PendingDeletes(snapshot, references, progress);
    var finder = new OrphanFinder(snapshot, progress);
    var hasUnvalidatedOrphans = new AtomicBoolean();
    for (RemovedKeys foreignKey : deletes.foreignKeys) {
      if (foreignKey.reference().validated()) {
        finder.findOrphans(foreignKey.reference(), foreignKey::addKey);
      } else if (!hasUnvalidatedOrphans.get()) {
        finder.findOrphans(foreignKey.reference(), _ -> hasUnvalidatedOrphans.set(true));
      }
    }
    if (hasUnvalidatedOrphans.get()) {
      deletes.readPendingDeleteKeys();
    }
    while (deletes.foreignKeys.stream().anyMatch(key -> !key.unvisited().isEmpty())) {
      for (RemovedKeys foreignKey : deletes.foreignKeys) {
        while (!foreignKey.unvisited().isEmpty()) {
          deletes.visitChildren(foreignKey);
        }
      }
    }
    deletes.readTimestamps();
    return deletes;
  }

  /** Nodes of release 0.4.0 lack the view, and a dump precedes their upgrade. */
  private void readTimestamps() throws SQLException {
    List<DumpReference> references =
        foreignKeys.stream()
            .filter(key -> !key.reference().isCascade() && !key.keys().isEmpty())
            .map(RemovedKeys::reference)
            .toList();
    if (references.isEmpty()
        || snapshot
            .queryStrings("SELECT 1 WHERE to_regclass('kindb.set_null_timestamps') IS NOT NULL")
            .isEmpty()) {
      return;
    }
    for (DumpReference reference : references) {
      List<String> names =
          snapshot.queryStrings(
              "SELECT quote_ident(column_name) FROM kindb.set_null_timestamps WHERE constraint_oid = "
                  + reference.oid());
      List<DumpTable.DumpColumn> columns = reference.child().columns();
      var fieldsByIndex = new HashMap<Integer, String>();
      for (int index = 0; index < columns.size(); index++) {
        if (names.contains(columns.get(index).name())) {
          String query = "SELECT now()::%s::text".formatted(columns.get(index).type());
          fieldsByIndex.put(index, snapshot.queryStrings(query).getFirst());
        }
      }
      timestampsByOid.put(reference.oid(), fieldsByIndex);
    }
  }

  private void readPendingDeleteKeys() throws SQLException, IOException {
    Map<Long, RemovedKeys> keysByOid =
        foreignKeys.stream().collect(Collectors.toMap(key -> key.reference().oid(), key -> key));
    int maxColumnCount =
        foreignKeys.stream()
            .mapToInt(key -> key.reference().childColumns().size())
            .max()
            .orElseThrow();
    snapshot.streamLines(
        IntStream.rangeClosed(1, maxColumnCount)
            .mapToObj(number -> "key[" + number + "]")
            .collect(
                Collectors.joining(", ", "(SELECT constraint_oid, ", " FROM kindb.doomed_keys)")),
        line -> {
          List<String> fields = List.of(CopyFields.splitLine(line));
          RemovedKeys foreignKey = keysByOid.get(Long.valueOf(fields.getFirst()));
          if (foreignKey != null) {
            int columnCount = foreignKey.reference().childColumns().size();
            foreignKey.addKey(String.join("\t", fields.subList(1, 1 + columnCount)));
          }
          progress.addRows("Reading the unfinished cascades", 1);
        });
  }

  /** Returns the keys of {@code reference}, or of its twin, whose parents a cascade removes. */
  Set<String> getRemovedKeys(DumpReference reference) {
    return foreignKeys.stream()
        .filter(
            key ->
                key.reference().child().equals(reference.child())
                    && key.reference().childColumns().equals(reference.childColumns())
                    && key.reference().parent().equals(reference.parent()))
        .map(RemovedKeys::keys)
        .findFirst()
        .orElse(Set.of());
  }

  /** Returns a function from a row of {@code table} to that row after the cascades, if it stays. */
  Function<String, Optional<String>> createRowFilter(DumpTable table) {
    List<RemovedKeys> affectedKeys =
        foreignKeys.stream()
            .filter(key -> key.reference().child().equals(table) && !key.keys().isEmpty())
            .toList();
    return affectedKeys.isEmpty() ? Optional::of : line -> applyActions(affectedKeys, line);
  }

  private Optional<String> applyActions(List<RemovedKeys> affectedKeys, String line) {
    String[] fields = CopyFields.splitLine(line);
    for (RemovedKeys foreignKey : affectedKeys) {
      DumpReference reference = foreignKey.reference();
      if (foreignKey.keys().contains(CopyFields.extractKey(fields, reference.childColumns()))) {
        if (reference.isCascade()) {
          return Optional.empty();
        }
        reference.nulledColumns().forEach(index -> fields[index] = CopyFields.NULL);
        timestampsByOid
            .getOrDefault(reference.oid(), Map.of())
            .forEach((index, field) -> fields[index] = field);
      }
    }
    return Optional.of(String.join("\t", fields));
  }

  /** Also records each child's own text of the key: 1.0 references 1.00, but is another string. */
  private void visitChildren(RemovedKeys foreignKey) throws SQLException, IOException {
    DumpReference reference = foreignKey.reference();
    List<RemovedKeys> dependentKeys =
        foreignKeys.stream()
            .filter(
                key -> reference.isCascade() && key.reference().parent().equals(reference.child()))
            .toList();
    if (dependentKeys.isEmpty() && reference.hasCanonicalText()) {
      foreignKey.unvisited().clear();
      return;
    }
    snapshot.streamLines(
        formatChildQuery(foreignKey),
        line -> {
          String[] fields = CopyFields.splitLine(line);
          foreignKey
              .keys()
              .add(requireNonNull(CopyFields.extractKey(fields, reference.childColumns())));
          for (RemovedKeys key : dependentKeys) {
            key.addKey(CopyFields.extractKey(fields, key.reference().parentColumns()));
          }
          progress.addRows("Following cascades", 1);
        });
  }

  /** Takes a batch of unvisited keys, and formats the query for the rows that reference them. */
  private static String formatChildQuery(RemovedKeys foreignKey) {
    DumpReference reference = foreignKey.reference();
    List<DumpTable.DumpColumn> columns = reference.listParentColumns();
    var rows = new ArrayList<String>();
    while (rows.size() < LOOKUP_BATCH_SIZE && !foreignKey.unvisited().isEmpty()) {
      String[] fields = CopyFields.splitLine(foreignKey.unvisited().remove());
      rows.add(
          IntStream.range(0, fields.length)
              .mapToObj(
                  index ->
                      CopyFields.formatLiteral(fields[index]) + "::" + columns.get(index).type())
              .collect(Collectors.joining(", ", "(", ")")));
    }
    return "(SELECT %s FROM (VALUES %s) p (%s) JOIN %s c ON %s)"
        .formatted(
            reference.child().columns().stream()
                .map(column -> "c." + column.name())
                .collect(Collectors.joining(", ")),
            String.join(", ", rows),
            columns.stream().map(DumpTable.DumpColumn::name).collect(Collectors.joining(", ")),
            reference.child().name(),
            reference.formatJoinCondition());
  }
}
