package io.kindb.sql.ast;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint in table form. One that is declared on a column is given that column's name. */
public sealed interface TableConstraint {
  /** Returns the name after CONSTRAINT, if the statement gives one. */
  @Nullable String name();

  record PrimaryKey(@Nullable String name, List<String> columnNames) implements TableConstraint {}

  record Unique(
      @Nullable String name,
      List<String> columnNames,
      List<String> includedNames,
      ForeignKey.Timing timing)
      implements TableConstraint {
    public Unique(@Nullable String name, List<String> columnNames) {
      this(name, columnNames, List.of(), ForeignKey.Timing.NOT_DEFERRABLE);
    }
  }

  /** EXCLUDE, with the operator {@code =} for each part of {@code key}. */
  record Exclusion(
      @Nullable String name,
      Index.ExclusionMethod method,
      IndexKey key,
      List<String> includedNames,
      ForeignKey.Timing timing)
      implements TableConstraint {}

  /** {@code PRIMARY KEY | UNIQUE USING INDEX indexName}. */
  record UsingIndex(@Nullable String name, boolean isPrimaryKey, String indexName)
      implements TableConstraint {}

  record Check(@Nullable String name, Expression condition, boolean notValid)
      implements TableConstraint {}

  /**
   * A foreign key.
   *
   * @param parentColumnNames empty to reference the primary key
   * @param nulledColumnNames the list after ON DELETE SET NULL; empty for all columns
   */
  record References(
      @Nullable String name,
      List<String> columnNames,
      QualifiedName parentTable,
      List<String> parentColumnNames,
      boolean matchFull,
      ReferentialAction onDelete,
      List<String> nulledColumnNames,
      ReferentialAction onUpdate,
      ForeignKey.Timing timing,
      boolean notValid)
      implements TableConstraint {}
}
