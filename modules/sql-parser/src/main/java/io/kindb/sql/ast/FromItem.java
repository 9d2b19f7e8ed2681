package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A source of rows in FROM or USING. */
public sealed interface FromItem {
  /** {@code AS name [(columnNames)]}. */
  record Alias(String name, List<String> columnNames, List<TypeName> columnTypes) {
    /** Creates one without a column definition list. */
    public Alias(String name, List<String> columnNames) {
      this(name, columnNames, List.of());
    }
  }

  /** A table, a system relation or a WITH item. */
  record Relation(QualifiedName name, @Nullable Alias alias) implements FromItem {}

  /** {@code [LATERAL] (query) alias}. */
  record DerivedTable(Query query, Alias alias, boolean lateral) implements FromItem {}

  /** {@code call [WITH ORDINALITY]}. Its arguments may refer to the items before it. */
  record TableFunction(Expression.FunctionCall call, boolean withOrdinality, @Nullable Alias alias)
      implements FromItem {}

  /** A join with ON {@code condition}, or USING {@code usingColumns}; CROSS JOIN has neither. */
  record Join(
      Type type,
      FromItem left,
      FromItem right,
      @Nullable Expression condition,
      List<String> usingColumns,
      @Nullable String usingAlias)
      implements FromItem {
    /** CROSS JOIN is INNER. */
    public enum Type {
      INNER,
      LEFT,
      RIGHT,
      FULL
    }
  }
}
