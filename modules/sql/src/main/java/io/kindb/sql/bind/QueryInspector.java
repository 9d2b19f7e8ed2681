package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ddl.QueryAnalyzer;
import io.kindb.sql.ddl.StringLiterals;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.parser.QueryFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.system.SystemRelations;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.UnaryOperator;

/** Binds the query of a DDL statement, without planning it. */
public record QueryInspector(FunctionRegistry functions, SystemRelations systemRelations)
    implements QueryAnalyzer {
  @Override
  public List<ResultAttribute> describeQuery(Query query, Schema schema, NameScope scope) {
    var context = createContext(schema, scope, new ParameterTypes(new int[0]));
    List<OutputColumn> columns =
        requireNonNull(new StatementBinder(context).planStatement(query).columns());
    if (!context.getParameterTypes().getResolvedTypes().isEmpty()
        || !context.getWriteItems().isEmpty()) {
      throw SqlException.createUnsupported(
          "a parameter or a data-modifying statement in the query of a definition");
    }
    return columns.stream()
        .map(
            column ->
                new ResultAttribute(
                    column.name(),
                    new ModifiedType(column.type(), column.typeModifier()),
                    column.tableId(),
                    column.columnNumber() - 1))
        .toList();
  }

  @Override
  public Definition normalizeQuery(
      Query query, Schema schema, NameScope scope, ZoneId timeZone, Catalog renamedCatalog) {
    var context = createContext(schema, scope, ParameterTypes.createEmpty());
    return normalizeInContext(query, context, timeZone, renamedCatalog);
  }

  @Override
  public Definition normalizeStoredQuery(
      Query query, Schema schema, NameScope scope, Catalog renamedCatalog) {
    var context = createContext(schema, scope, ParameterTypes.createEmpty());
    context.markAsStoredView();
    return normalizeInContext(query, context, ZoneOffset.UTC, renamedCatalog);
  }

  private Definition normalizeInContext(
      Query query, BindContext context, ZoneId timeZone, Catalog renamedCatalog) {
    ResolvedNames names = context.recordNames();
    new StatementBinder(context).planStatement(query);
    UnaryOperator<Expression> literalMapping =
        node -> {
          if (!context.getParameterTypes().hasZonedLiteral()
              || !(node instanceof Expression.Literal literal)) {
            return node;
          }
          return StringLiterals.convertLiteralToUtc(
              literal, timeZone, () -> inferType(query, literal, names, context));
        };
    var normalizer = new QueryNormalizer(names, context, renamedCatalog, literalMapping);
    return new Definition(
        QueryFormatter.formatQuery(query, normalizer), normalizer.listDependencies());
  }

  /** An untyped literal gets the type that a parameter in its position would get. */
  @SuppressWarnings("ReferenceEquality") // Equal literals in two positions may get different types.
  private SqlType inferType(
      Query query, Expression literal, ResolvedNames names, BindContext context) {
    String text =
        QueryFormatter.formatQuery(
            query,
            new QueryNormalizer(
                names,
                context,
                context.getCatalog(),
                node -> node == literal ? new Expression.Parameter(1) : node));
    var parameters = new ParameterTypes(new int[0]);
    try {
      new StatementBinder(createContext(context.getSchema(), context.getNameScope(), parameters))
          .planStatement(SqlParser.parseStoredQuery(text));
      return parameters.getResolvedTypes().getFirst();
    } catch (SqlException _) {
      throw SqlException.createUnsupported(
          "a timestamp constant without a time zone in this position of a view");
    }
  }

  private BindContext createContext(Schema schema, NameScope scope, ParameterTypes parameters) {
    return new BindContext(functions, systemRelations, parameters, scope, () -> schema);
  }
}
