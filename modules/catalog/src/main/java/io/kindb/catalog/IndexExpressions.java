package io.kindb.catalog;

import io.kindb.runtime.Since;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key and predicate of a partial or expression index. It holds all that their evaluation needs,
 * so a row has the same entry under every catalog version that has the index.
 *
 * @param columns the columns that the SQL texts name
 * @param predicate the SQL text of the condition for a row to have an entry
 * @param semanticsVersion the last of {@link #SEMANTICS_VERSION} and {@link
 *     #SEARCH_SEMANTICS_VERSION} that all nodes had at the index's creation, or 0, or {@link
 *     #STALE_SEMANTICS_VERSION}
 * @param nullsNotDistinct whether a unique index treats NULL like a value
 */
public record IndexExpressions(
    List<Column> columns,
    List<Key> keys,
    @Nullable String predicate,
    @Since(4) int semanticsVersion,
    @Since(5) boolean nullsNotDistinct) {
  public IndexExpressions(
      List<Column> columns, List<Key> keys, @Nullable String predicate, int semanticsVersion) {
    this(columns, keys, predicate, semanticsVersion, false);
  }

  public static final int NO_COLUMN = -1;

  /**
   * As a key's column, marks a value that is converted to its type as in an assignment. It is never
   * stored.
   */
  public static final int GENERATED_VALUE = -2;

  /** The last cluster version that changed an immutable expression outside text search. */
  public static final int SEMANTICS_VERSION = 4;

  /** The last cluster version that changed the result of text search. */
  public static final int SEARCH_SEMANTICS_VERSION = 6;

  /** Marks an index whose rebuild has failed, and which may lack entries. */
  public static final int STALE_SEMANTICS_VERSION = -1;

  /**
   * One part of the key.
   *
   * @param columnId the column, if {@code text} only names one, and otherwise {@link #NO_COLUMN}
   * @param termSource null unless the index is a GIN index
   */
  public record Key(
      String text, int columnId, ColumnType type, @Since(5) @Nullable TermSource termSource) {
    public Key(String text, int columnId, ColumnType type) {
      this(text, columnId, type, null);
    }
  }

  /** Compiles the SQL texts, which only the SQL layer can do. */
  public interface Compiler {
    /** For a schema in which no entry is computed. */
    Compiler UNAVAILABLE =
        expressions -> {
          throw new IllegalStateException("no compiler for expressions=" + expressions);
        };

    /** Returns {@link KeyFunction#STALE} if an earlier release may have computed other entries. */
    KeyFunction compileKey(IndexExpressions expressions);

    /** Returns whether the result of {@code check} depends on the row alone. */
    default boolean isImmutable(Table table, CheckConstraint check) {
      return true;
    }
  }

  /** A deterministic, thread-safe function of a row's values. */
  public interface KeyFunction {
    /** Of an index whose stored entries this release cannot compute. It gives no row an entry. */
    KeyFunction STALE = _ -> null;

    /**
     * Returns null if the predicate excludes the row. A GIN index has the values of {@link
     * TermEntries#encodePrefixes}. Throws {@link SqlException} if an expression fails.
     */
    @Nullable Object @Nullable [] computeKeyValues(@Nullable Object[] rowValues);
  }

  public boolean isInverted() {
    return keys.getFirst().termSource != null;
  }

  /**
   * Returns the part of a GIN index's key that is the {@linkplain TermEntries scope} of its
   * entries, or -1.
   */
  public int findScopeIndex() {
    return keys.stream().map(Key::termSource).toList().indexOf(TermSource.SCALAR);
  }

  /** Returns the texts of the predicate and of the keys that are not columns. */
  public List<String> listComputedTexts() {
    return Stream.concat(
            keys.stream().filter(key -> key.columnId == NO_COLUMN).map(Key::text),
            Stream.ofNullable(predicate))
        .toList();
  }

  /**
   * Replaces each text. The caller must then bring {@code columns} and the keys' types up to date.
   */
  public IndexExpressions mapTexts(UnaryOperator<String> mapper) {
    return new IndexExpressions(
        columns,
        keys.stream()
            .map(key -> new Key(mapper.apply(key.text), key.columnId, key.type, key.termSource))
            .toList(),
        predicate == null ? null : mapper.apply(predicate),
        semanticsVersion,
        nullsNotDistinct);
  }

  /** Replaces the type of each column and key. The stored form of their values must not change. */
  public IndexExpressions mapTypes(UnaryOperator<ColumnType> mapper) {
    return new IndexExpressions(
        columns.stream().map(column -> column.withType(mapper.apply(column.type()))).toList(),
        keys.stream()
            .map(key -> new Key(key.text, key.columnId, mapper.apply(key.type), key.termSource))
            .toList(),
        predicate,
        semanticsVersion,
        nullsNotDistinct);
  }

  public IndexExpressions withSemanticsVersion(int newVersion) {
    return new IndexExpressions(columns, keys, predicate, newVersion, nullsNotDistinct);
  }

  public IndexExpressions withNullsNotDistinct(boolean newNullsNotDistinct) {
    return new IndexExpressions(columns, keys, predicate, semanticsVersion, newNullsNotDistinct);
  }
}
