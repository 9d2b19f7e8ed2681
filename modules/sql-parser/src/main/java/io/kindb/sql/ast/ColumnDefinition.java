package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * A column of CREATE TABLE or ADD COLUMN, without its key and CHECK constraints.
 *
 * @param notNull true for NOT NULL, false for NULL, and null if neither is declared
 * @param generation the expression of {@code GENERATED ALWAYS AS (...) STORED}
 */
public record ColumnDefinition(
    String name,
    TypeName type,
    @Nullable Boolean notNull,
    @Nullable Expression defaultExpression,
    @Nullable Identity identity,
    @Nullable Expression generation) {
  public ColumnDefinition(
      String name,
      TypeName type,
      @Nullable Boolean notNull,
      @Nullable Expression defaultExpression,
      @Nullable Identity identity) {
    this(name, type, notNull, defaultExpression, identity, null);
  }

  /** {@code GENERATED ALWAYS | BY DEFAULT AS IDENTITY [(options)]}. */
  public record Identity(
      boolean always, @Nullable QualifiedName sequenceName, SequenceOptions options) {}
}
