package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The named statements of one event loop. The connections of a pool prepare the same texts, so
 * equal statements are one object, which counts in the memory of the first session that still has
 * it.
 */
final class SharedStatements {
  private static final int NAME_OVERHEAD_BYTES = 160;

  private record Entry(
      PreparedStatement statement, SequencedMap<SessionMemory, Integer> nameCountsBySession) {}

  private final Map<PreparedStatement.Definition, Entry> entries = new HashMap<>();

  /** Returns the statement to store under {@code name}. Throws if its memory is refused. */
  PreparedStatement acquireStatement(
      String name, PreparedStatement statement, SessionMemory memory) {
    boolean isShared = entries.containsKey(statement.getDefinition());
    memory.reserveStatementBytes(
        estimateNameBytes(name) + (isShared ? 0 : statement.estimateBytes()));
    Entry entry =
        entries.computeIfAbsent(
            statement.getDefinition(), _ -> new Entry(statement, new LinkedHashMap<>(2)));
    entry.nameCountsBySession.merge(memory, 1, Integer::sum);
    return entry.statement;
  }

  void releaseStatement(String name, PreparedStatement statement, SessionMemory memory) {
    SequencedMap<SessionMemory, Integer> nameCounts =
        requireNonNull(entries.get(statement.getDefinition())).nameCountsBySession;
    boolean isCountedHere = memory.equals(nameCounts.firstEntry().getKey());
    memory.forceStatementBytes(-estimateNameBytes(name));
    if (nameCounts.merge(memory, -1, Integer::sum) > 0) {
      return;
    }
    nameCounts.remove(memory);
    if (isCountedHere) {
      if (nameCounts.isEmpty()) {
        entries.remove(statement.getDefinition());
      } else {
        nameCounts.firstEntry().getKey().forceStatementBytes(statement.estimateBytes());
      }
      memory.forceStatementBytes(-statement.estimateBytes());
    }
  }

  private static long estimateNameBytes(String name) {
    return NAME_OVERHEAD_BYTES + (long) name.length();
  }
}
