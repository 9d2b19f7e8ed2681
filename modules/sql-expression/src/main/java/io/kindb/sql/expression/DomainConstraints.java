package io.kindb.sql.expression;

import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the test that a value satisfies a domain. */
final class DomainConstraints {
  private DomainConstraints() {}

  /**
   * Returns an expression that yields {@code value}, which has the base type, or throws 23502 or
   * 23514.
   */
  static BoundExpression bindTest(FunctionRegistry registry, Domain domain, BoundExpression value) {
    if (!domain.hasConstraints()) {
      return value;
    }
    BindingScope scope =
        node ->
            node instanceof Expression.ColumnReference
                ? new BoundColumn(0, value.type(), domain.baseType().modifier())
                : null;
    var binder = new ExpressionBinder(registry, ParameterTypes.createEmpty(), scope);
    List<BoundExpression> conditions =
        domain.checks().stream()
            .map(
                check ->
                    binder.bindCondition(SqlParser.parseExpression(check.expression()), "CHECK"))
            .toList();
    var function =
        new ScalarFunction(
            Signature.of(domain.name(), value.type(), value.type()),
            Volatility.STABLE,
            false,
            new Test(domain, conditions));
    return new BoundCall(function, List.of(value), value.type());
  }

  /** A record, so that two casts to one domain are equal expressions. */
  private record Test(Domain domain, List<BoundExpression> conditions)
      implements ScalarFunction.Body {
    @Override
    public @Nullable Object invoke(Arguments arguments) {
      @Nullable Object[] row = {arguments.findValue(0)};
      String name = Identifiers.quoteIdentifier(domain.name());
      if (row[0] == null && domain.notNull()) {
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION, "domain %s does not allow null values".formatted(name));
      }
      for (int index = 0; index < conditions.size(); index++) {
        if (Boolean.FALSE.equals(conditions.get(index).evaluate(row, arguments.getContext()))) {
          String checkName = domain.checks().get(index).name();
          throw new SqlException(
                  SqlState.CHECK_VIOLATION,
                  "value for domain %s violates check constraint \"%s\"".formatted(name, checkName))
              .withField(SqlException.Field.CONSTRAINT, checkName);
        }
      }
      return row[0];
    }
  }
}
