package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A set of entries that order a table's rows by {@code columnIds}, then by primary key.
 *
 * <p>The reverse index of a foreign key is an index on the referencing columns, in the order of the
 * referenced key. Both are partitioned by the first column, so its entries lie beside the parent.
 *
 * @param name empty for a reverse index that no CREATE INDEX has named
 * @param columnIds the key columns or, with {@code expressions}, all columns that the index reads
 * @param constraint true if the index was declared as a UNIQUE or EXCLUDE constraint
 * @param expressions null unless the index has a predicate or an expression in its key
 * @param includedColumnIds the INCLUDE list. No entry stores them, since every read confirms its
 *     entry at the row.
 * @param deferral null unless the index is that of a DEFERRABLE constraint
 * @param exclusionMethod null unless the index is that of an EXCLUDE constraint, whose operators
 *     are all {@code =}. It is then of the kind UNIQUE.
 */
public record Index(
    int id,
    String name,
    Kind kind,
    List<Integer> columnIds,
    boolean constraint,
    ElementState state,
    @Since(3) @Nullable IndexExpressions expressions,
    @Since(5) List<Integer> includedColumnIds,
    @Since(5) ForeignKey.@Nullable Timing deferral,
    @Since(7) @Nullable ExclusionMethod exclusionMethod) {
  public Index(
      int id,
      String name,
      Kind kind,
      List<Integer> columnIds,
      boolean constraint,
      ElementState state,
      @Nullable IndexExpressions expressions) {
    this(id, name, kind, columnIds, constraint, state, expressions, List.of(), null, null);
  }

  /** Creates a plain index. */
  public Index(
      int id,
      String name,
      Kind kind,
      List<Integer> columnIds,
      boolean constraint,
      ElementState state) {
    this(id, name, kind, columnIds, constraint, state, null);
  }

  /** The access method that an EXCLUDE constraint names. It affects only the catalog's rows. */
  public enum ExclusionMethod {
    @Tag(0)
    BTREE,
    @Tag(1)
    GIST,
    @Tag(2)
    HASH
  }

  /** How entries are placed and constrained. */
  public enum Kind {
    @Tag(0)
    SECONDARY,
    @Tag(1)
    UNIQUE,
    /** Entries stay in their row's partition. */
    @Tag(2)
    LOCAL,
    /** A row with NULL in any indexed column has no entry. */
    @Tag(3)
    REVERSE,
    /** All entries are in one partition, so that a range of the first column is one read. */
    @Tag(4)
    @Since(5)
    ORDERED
  }

  /**
   * Returns whether the key is {@code columnIds} and covers all rows. A foreign key uses no other
   * index, at either end.
   */
  public boolean isPlain() {
    return expressions == null;
  }

  public boolean hasNullsNotDistinct() {
    return expressions != null && expressions.nullsNotDistinct();
  }

  /** Returns whether this is a GIN index, which has the entries of {@link TermEntries}. */
  public boolean isInverted() {
    return expressions != null && expressions.isInverted();
  }

  /** Returns the leading columns of the entries, in the form of {@link #listKeyColumnIds}. */
  public List<Integer> listEntryColumnIds() {
    if (expressions == null || !expressions.isInverted()) {
      return listKeyColumnIds();
    }
    int scopeIndex = expressions.findScopeIndex();
    return scopeIndex < 0 ? List.of() : List.of(listKeyColumnIds().get(scopeIndex));
  }

  /** Returns the column of each part of the key, or {@link IndexExpressions#NO_COLUMN}. */
  public List<Integer> listKeyColumnIds() {
    return expressions == null
        ? columnIds
        : expressions.keys().stream().map(IndexExpressions.Key::columnId).toList();
  }

  public Index withName(String newName) {
    return new Index(
        id,
        newName,
        kind,
        columnIds,
        constraint,
        state,
        expressions,
        includedColumnIds,
        deferral,
        exclusionMethod);
  }

  public Index withExpressions(IndexExpressions newExpressions) {
    return new Index(
        id,
        name,
        kind,
        columnIds,
        constraint,
        state,
        newExpressions,
        includedColumnIds,
        deferral,
        exclusionMethod);
  }

  public Index withIncludedColumns(List<Integer> newColumnIds) {
    return new Index(
        id,
        name,
        kind,
        columnIds,
        constraint,
        state,
        expressions,
        newColumnIds,
        deferral,
        exclusionMethod);
  }

  public Index withTiming(ForeignKey.Timing timing) {
    return new Index(
        id,
        name,
        kind,
        columnIds,
        constraint,
        state,
        expressions,
        includedColumnIds,
        timing == ForeignKey.Timing.NOT_DEFERRABLE ? null : timing,
        exclusionMethod);
  }

  public boolean isExclusion() {
    return exclusionMethod != null;
  }

  /**
   * Returns whether statements see the index as UNIQUE: one that ON CONFLICT can infer, or a
   * foreign key can reference.
   */
  public boolean isDeclaredUnique() {
    return kind == Kind.UNIQUE && exclusionMethod == null;
  }

  public String getAccessMethod() {
    return exclusionMethod != null
        ? exclusionMethod.name().toLowerCase(Locale.ROOT)
        : isInverted() ? "gin" : "btree";
  }

  public ForeignKey.Timing getTiming() {
    return deferral == null ? ForeignKey.Timing.NOT_DEFERRABLE : deferral;
  }

  /** Returns whether a transaction may see its own duplicates in this unique index. */
  public boolean isDeferrable() {
    return deferral != null;
  }

  /** Returns the index as that of the UNIQUE constraint {@code constraintName}. */
  public Index toConstraint(String constraintName) {
    return new Index(
        id,
        constraintName,
        kind,
        columnIds,
        true,
        state,
        expressions,
        includedColumnIds,
        deferral,
        exclusionMethod);
  }
}
