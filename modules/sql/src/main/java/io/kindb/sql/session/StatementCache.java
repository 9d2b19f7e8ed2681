package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.parser.SqlParser.ParsedQuery;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.plan.Planner;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The syntax trees and plans that one event loop's sessions have used recently, by text. It evicts
 * the least recently used above its capacity in bytes.
 *
 * <p>Invariant: its plans retain no catalog but the node's newest and {@link #otherSchema}.
 */
final class StatementCache {
  private static final long MIN_CAPACITY_BYTES = 4 << 20;
  private static final long MAX_CAPACITY_BYTES = 32 << 20;

  /** A longer text is parsed on a worker thread, and is cached only for a prepared statement. */
  private static final int MAX_SQL_LENGTH = 8 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int TREE_BYTES_PER_WORD = 48;

  /** A text. {@code parameterTypeOids} is null for a simple query, which cannot have parameters. */
  record Key(String sql, @Nullable List<Integer> parameterTypeOids, boolean isTemplate) {
    static Key ofQuery(String sql) {
      return new Key(sql, null, /* isTemplate= */ false);
    }

    static Key ofParse(String sql, int[] parameterTypeOids) {
      return new Key(sql, IntList.of(parameterTypeOids), /* isTemplate= */ false);
    }

    long estimateBytes() {
      return sql.length()
          + (parameterTypeOids == null ? 0 : (long) Integer.BYTES * parameterTypeOids.size());
    }
  }

  private static final class Entry {
    final long treeBytes;
    List<CachedStatement> statements = List.of();

    /** Its part of {@link #usedBytes}, which is 0 unless it is cached. */
    long sizeBytes;

    Entry(long treeBytes) {
      this.treeBytes = treeBytes;
    }
  }

  private final Planner planner;
  private final LargeQueryParser largeQueryParser;
  private final SchemaRegistry schemas;
  private final long capacityBytes;
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  /** The staged or older catalog that was last used for planning since the newest was installed. */
  private @Nullable Schema otherSchema;

  StatementCache(EventLoop loop, int loopCount, Planner planner, SchemaRegistry schemas) {
    this.planner = planner;
    this.schemas = schemas;
    MemoryBudget budget = loop.getMemoryBudget();
    largeQueryParser =
        new LargeQueryParser(loop, budget.getLimitBytes(MemoryUse.SORTS) / loopCount);
    capacityBytes =
        Math.clamp(budget.getCacheBytes() / loopCount, MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
    schemas.addInstallListener(() -> loop.execute(() -> removeStalePlans(null)));
  }

  /** Returns the statements of a simple query that is short enough to have a template. */
  List<CachedStatement> getQuery(String sql) {
    return getStatements(Key.ofQuery(sql));
  }

  /**
   * Yields the statements of {@code key}. Those of a long text that is not {@code reused} are
   * created on each access, so that their plans are not retained.
   */
  Promise<List<CachedStatement>> loadStatements(Key key, boolean reused) {
    if (key.sql.length() <= MAX_SQL_LENGTH || (reused && entries.containsKey(key))) {
      return Promise.of(getStatements(key));
    }
    return largeQueryParser
        .parseQuery(key.sql)
        .map(
            query ->
                reused && query.statements().size() == 1
                    ? addEntry(key, query)
                    : createView(key, query));
  }

  /** Returns the tree of a prepared statement's {@code text}, or null if it has been evicted. */
  @Nullable CachedStatement findPrepared(Key text) {
    Entry entry = entries.get(text);
    return entry == null ? null : entry.statements.getFirst();
  }

  /** Returns the statement of {@code template}, or null if the template does not parse. */
  @Nullable CachedStatement findTemplate(StatementTemplate template) {
    var key = new Key(template.sql(), template.getParameterTypeOids(), /* isTemplate= */ true);
    List<CachedStatement> statements;
    try {
      statements = getStatements(key);
    } catch (SqlException _) {
      statements = addEntry(key, new ParsedQuery(List.of(), 0));
    }
    return statements.isEmpty() ? null : statements.getFirst();
  }

  /** Estimates the heap of the syntax tree of {@code sql} and of one plan. */
  static long estimatePlannedBytes(String sql) {
    return 2 * estimateTreeBytes(sql);
  }

  private static long estimateTreeBytes(String sql) {
    return sql.length() + countWords(sql) * TREE_BYTES_PER_WORD;
  }

  /** Words in literals count too, since they may be the elements of an array. */
  private static long countWords(String sql) {
    long wordCount = 0;
    boolean wasInWord = false;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      boolean isInWord =
          character == '_' || character == '\'' || Character.isLetterOrDigit(character);
      wordCount += isInWord && !wasInWord ? 1 : 0;
      wasInWord = isInWord;
    }
    return wordCount;
  }

  private List<CachedStatement> getStatements(Key key) {
    Entry entry = entries.get(key);
    return entry != null
        ? entry.statements
        : addEntry(key, SqlParser.parseQuery(key.sql, SqlParser.MAX_QUERY_TOKEN_COUNT));
  }

  private List<CachedStatement> createView(Key key, ParsedQuery query) {
    List<Statement> trees = query.statements();
    var size = new OperationMemory.TreeSize(key.sql, query.nodeCount());
    return new AbstractList<>() {
      @Override
      public CachedStatement get(int index) {
        return new CachedStatement(planner, trees.get(index), key, size, _ -> {});
      }

      @Override
      public int size() {
        return trees.size();
      }
    };
  }

  private List<CachedStatement> addEntry(Key key, ParsedQuery query) {
    var size = new OperationMemory.TreeSize(key.sql, query.nodeCount());
    var entry = new Entry(estimateTreeBytes(key.sql));
    entry.statements =
        query.statements().stream()
            .map(
                tree ->
                    new CachedStatement(
                        planner, tree, key, size, plan -> recordPlan(key, entry, plan)))
            .toList();
    if (2 * entry.treeBytes < capacityBytes && entries.putIfAbsent(key, entry) == null) {
      updateSize(key, entry);
    }
    return entry.statements;
  }

  private void recordPlan(Key key, Entry entry, Plan plan) {
    if (entry.sizeBytes > 0) {
      if (isStale(plan)) {
        removeStalePlans(plan.schema());
      }
      updateSize(key, entry);
    }
  }

  private void updateSize(Key key, Entry entry) {
    usedBytes -= entry.sizeBytes;
    entry.sizeBytes = ENTRY_OVERHEAD_BYTES + key.estimateBytes() + entry.treeBytes;
    for (CachedStatement statement : entry.statements) {
      entry.sizeBytes += statement.estimatePlanBytes(entry.treeBytes / entry.statements.size());
    }
    usedBytes += entry.sizeBytes;
    while (usedBytes > capacityBytes) {
      Entry evicted = entries.pollFirstEntry().getValue();
      usedBytes -= evicted.sizeBytes;
      evicted.sizeBytes = 0;
    }
  }

  /** The entries keep their sizes, since most are planned again. */
  private void removeStalePlans(@Nullable Schema retainedSchema) {
    otherSchema = retainedSchema;
    for (Entry entry : entries.values()) {
      entry.statements.forEach(statement -> statement.removePlans(this::isStale));
    }
  }

  private boolean isStale(Plan plan) {
    Schema schema = plan.schema();
    return schema != null
        && !schema.equals(schemas.findLatestSchema())
        && !schema.equals(otherSchema);
  }
}
