package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One SQL statement. */
public sealed interface Statement
    permits Query,
        DmlStatement,
        DdlStatement,
        SessionStatement,
        Statement.Copy,
        Statement.DeclareCursor,
        Statement.Explain,
        Statement.Maintenance {

  /**
   * {@code COPY table [(columnNames)] FROM STDIN | TO STDOUT}, or {@code COPY (query) TO STDOUT}.
   * Exactly one of {@code table} and {@code query} is set.
   *
   * @param options in the modern form: the old {@code CSV HEADER} is {@code format csv, header}
   */
  record Copy(
      @Nullable QualifiedName table,
      List<String> columnNames,
      @Nullable Query query,
      boolean from,
      List<Option> options)
      implements Statement {}

  /** {@code DECLARE name CURSOR [WITH HOLD] FOR query}. */
  record DeclareCursor(String name, boolean holdable, boolean noScroll, Query query, String sql)
      implements Statement {}

  /** EXPLAIN. The keywords ANALYZE and VERBOSE appear among the options. */
  record Explain(Statement statement, List<Option> options) implements Statement {}

  /**
   * VACUUM or ANALYZE, as {@code commandTag} says. Both sample the tables, whatever their options.
   */
  record Maintenance(String commandTag, List<QualifiedName> tables) implements Statement {}
}
