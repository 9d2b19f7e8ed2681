package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.expression.BoundExpression;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a query block inherits from its surroundings.
 *
 * @param correlation the way to the columns of enclosing queries; null at the top level
 * @param commonTables the visible WITH items, innermost last
 */
record Environment(
    BindContext context,
    @Nullable Correlation correlation,
    List<CommonTable> commonTables,
    @Nullable VariableBinder variables) {
  /** An item of WITH RECURSIVE that has not been planned yet. Its name already hides a table's. */
  private record LaterItem(String name) implements CommonTable {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public BoundQuery planReference(Environment environment) {
      throw SqlException.createUnsupported("a reference to the later WITH item \"" + name + "\"");
    }
  }

  static Environment createRoot(BindContext context) {
    return new Environment(context, null, List.of(), null);
  }

  /**
   * As {@link #createRoot}, for a statement's own text, which can name the variables of its
   * function.
   */
  static Environment createForStatement(BindContext context) {
    Variables variables = context.getRoutines().findVariables();
    return new Environment(
        context, null, List.of(), variables == null ? null : new VariableBinder(variables));
  }

  /** Returns the environment of a FROM item that may read the columns of {@code scope}. */
  static Environment createNested(Scope scope) {
    return createNested(new ClauseBinder(scope, "FROM clause of their own query level"));
  }

  /** Returns the environment of a subquery in an expression of {@code clause}. */
  static Environment createNested(ClauseBinder clause) {
    Environment outer = clause.getScope().environment();
    return new Environment(
        outer.context, new Correlation(clause), outer.commonTables, outer.variables);
  }

  /** Returns the values that the block reads from the enclosing row, once it has been planned. */
  List<BoundExpression> getArguments() {
    return correlation == null ? List.of() : correlation.getArguments();
  }

  /** Plans {@code items}, each of which sees those before it, and makes them visible. */
  Environment addCommonTables(List<Query.CommonTable> items) {
    Environment environment = this;
    for (Query.CommonTable item : items) {
      environment =
          item.recursive() ? environment.addCommonTable(new LaterItem(item.name())) : environment;
    }
    var names = new HashSet<String>();
    for (Query.CommonTable item : items) {
      if (!names.add(item.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + item.name() + "\" specified more than once");
      }
      var table = new WithItem(item, environment);
      context.addWithItem(table);
      environment = environment.addCommonTable(table);
    }
    return environment;
  }

  Environment addCommonTable(CommonTable table) {
    return new Environment(
        context,
        correlation,
        Stream.concat(commonTables.stream(), Stream.of(table)).toList(),
        variables);
  }

  @Nullable CommonTable findCommonTable(QualifiedName name) {
    return commonTables.reversed().stream()
        .filter(table -> name.schema() == null && table.getName().equals(name.name()))
        .findFirst()
        .orElse(null);
  }
}
