package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT, UPDATE or DELETE. */
public sealed interface DmlStatement extends Statement {
  List<Query.CommonTable> with();

  QualifiedName table();

  @Nullable String alias();

  /** Returns the RETURNING list, which is empty without that clause. */
  List<SelectItem> returning();

  /** {@code SET a = x} or {@code SET (a, b) = (x, y)}, where a value may be {@code table.*}. */
  record Assignment(List<String> columnNames, List<Expression> values) {}

  /** INSERT. DEFAULT VALUES has a source of one VALUES row with no expressions. */
  record Insert(
      List<Query.CommonTable> with,
      QualifiedName table,
      @Nullable String alias,
      List<String> columnNames,
      boolean overridingSystemValue,
      Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements DmlStatement {}

  /**
   * {@code ON CONFLICT [key | ON CONSTRAINT constraintName] DO ...}.
   *
   * @param assignments empty for DO NOTHING
   * @param where the condition of DO UPDATE
   */
  record OnConflict(
      @Nullable IndexKey key,
      @Nullable String constraintName,
      List<Assignment> assignments,
      @Nullable Expression where) {}

  record Update(
      List<Query.CommonTable> with,
      QualifiedName table,
      @Nullable String alias,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable Expression where,
      List<SelectItem> returning)
      implements DmlStatement {}

  record Delete(
      List<Query.CommonTable> with,
      QualifiedName table,
      @Nullable String alias,
      List<FromItem> using,
      @Nullable Expression where,
      List<SelectItem> returning)
      implements DmlStatement {}
}
