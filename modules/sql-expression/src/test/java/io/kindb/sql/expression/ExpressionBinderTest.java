package io.kindb.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.IntervalStyle;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionBinderTest {
  private static final Map<String, BoundExpression> COLUMNS =
      Map.of(
          "id",
          new BoundColumn(0, SqlType.INTEGER, -1),
          "title",
          new BoundColumn(1, SqlType.VARCHAR, -1),
          "created",
          new BoundColumn(2, SqlType.TIMESTAMPTZ, -1));

  private final ParameterTypes parameterTypes = new ParameterTypes(new int[0]);
  private final ExpressionBinder binder =
      new ExpressionBinder(
          ExpressionEvaluator.REGISTRY,
          parameterTypes,
          node ->
              node instanceof Expression.ColumnReference column
                  ? COLUMNS.get(column.name())
                  : null);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      id = $1; [integer]
      title = $1; [text]
      id = ANY ($1); [integer[]]
      id IN ($1, $2); [integer, integer]
      title LIKE $1 || $2; [text, text]
      created > now() - $1::interval; [interval]
      $1::int8 + $1 > 0; [bigint]
      (id, created) < ($1, $2); [integer, timestamp with time zone]
      """)
  void infersParameterTypes(String sql, String expectedTypes) {
    bind(sql);
    assertThat(parameterTypes.getResolvedTypes()).hasToString(expectedTypes);
  }

  @Test
  void rejectsParameterWithoutType() {
    bind("id = $2");
    assertThatThrownBy(parameterTypes::getResolvedTypes)
        .hasMessage("could not determine data type of parameter $1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = 5000000000",
        "id < 1::int2",
        "title = 'a'::text",
        "created > '2024-01-01 00:00Z'"
      })
  void comparesBareColumnWithConstant(String sql) {
    assertThat(((BoundComparison) bind(sql)).operands())
        .hasExactlyElementsOfTypes(BoundColumn.class, BoundConstant.class);
  }

  @Test
  void doesNotFoldLiteralThatDependsOnTimeZone() {
    assertThat(bind("'2024-01-01 00:00'::timestamptz")).isInstanceOf(BoundCast.class);
  }

  @Test
  void bindsEqualTextToEqualExpressions() {
    assertThat(bind("lower(title) || id::text")).isEqualTo(bind("lower(title) || id::text"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (%s)",
        "id IN (%s, NULL)",
        "id = ANY ('{%s}')",
        "id <> ALL ('{%s}')",
        "id <> ALL ('{%s,NULL}')"
      })
  void hashedSearchAgreesWithLinearSearch(String template) {
    BoundExpression predicate =
        bind(template.replace("%s", "2,".repeat(CandidateCache.MIN_CANDIDATE_COUNT) + "4"));
    EvaluationContext cachingContext =
        ExpressionEvaluator.createContext(new CandidateCache((_, _) -> {}));
    for (Long id : Arrays.asList(1L, 2L, 4L, null)) {
      Object[] row = {id};
      assertThat(predicate.evaluate(row, cachingContext))
          .isEqualTo(predicate.evaluate(row, ExpressionEvaluator.createContext(null)));
    }
  }

  @Test
  void rejectsDeepExpression() {
    Expression node = Expression.Literal.TRUE;
    for (int depth = 0; depth < 100_000; depth++) {
      node = new Expression.Not(node);
    }
    assertTooComplex(node);
  }

  @Test
  void rejectsExponentialExpansion() {
    Expression node = Expression.Literal.TRUE;
    for (int depth = 0; depth < 60; depth++) {
      node = new Expression.Between(node, Expression.Literal.FALSE, Expression.Literal.TRUE, false);
    }
    assertTooComplex(node);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'NaN'::numeric",
        "ln(2.0)",
        "'{{1}}'::int[]",
        "'10:00'::timetz",
        "'aa' ~ '(a)\\1'",
        "ts_debug('a')",
        "'a' COLLATE \"de_DE\"",
        "'now'::date"
      })
  void reportsUnsupportedFeature(String sql) {
    assertThat(ExpressionEvaluator.describeResult(sql)).isEqualTo("error 0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat('ab', 2000000000)",
        "lpad('a', 2000000000)",
        "replace(repeat('a', 100000), 'a', repeat('b', 100000))",
        "repeat('[', 100000)::jsonb"
      })
  void boundsResultSize(String sql) {
    assertThat(ExpressionEvaluator.describeResult(sql)).isEqualTo("error 54000");
  }

  @Test
  void stackOverflowInAFunctionFailsOnlyItsEvaluation() {
    var function =
        new ScalarFunction(
            Signature.of("recurse", SqlType.TEXT),
            Volatility.IMMUTABLE,
            true,
            _ -> {
              throw new StackOverflowError();
            });
    var call = new BoundCall(function, List.of(), SqlType.TEXT);
    assertThatThrownBy(() -> call.evaluate(new Object[0], ConstantFolder.UNLIMITED_CONTEXT))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("stack depth limit exceeded");
  }

  @Test
  void nullIfDoesNotCopyAnOperandOfAnotherType() {
    String sql =
        Stream.iterate("title", "nullif(%s::date, created)::text"::formatted)
            .skip(18)
            .findFirst()
            .orElseThrow();
    int[] nodeCount = {0};

    assertThat(
            binder
                .bind(SqlParser.parseExpression(sql))
                .containsMatch(_ -> ++nodeCount[0] > 18 * 10))
        .isFalse();
  }

  @Test
  void boundsCopiesOfAnOperandThatIsComparedInSeveralTypes() {
    String template = "(%s::int IN (id, id::numeric, id::real))::int::text";
    String sql = Stream.iterate("title", template::formatted).skip(18).findFirst().orElseThrow();
    assertThatThrownBy(() -> binder.bind(SqlParser.parseExpression(sql)))
        .hasMessageContaining("exceeds");
  }

  @Test
  void boundsRegularExpressionSize() {
    assertThat(ExpressionEvaluator.describeResult("'a' ~ '((a{1000}){1000}){1000}'"))
        .isEqualTo("error 2201B");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      count; ARRAY[1, NULL, 3]; bigint <2>
      count; ARRAY[]::int[]; bigint <0>
      sum; ARRAY[2147483647, 1]; bigint <2147483648>
      sum; ARRAY[9223372036854775807, 1]; numeric <9223372036854775808>
      sum; ARRAY[NULL::int]; bigint NULL
      avg; ARRAY[1, 2, NULL]; numeric <1.5000000000000000>
      avg; ARRAY[1, 2]::real[]; double precision <1.5>
      max; ARRAY['a', 'b']::varchar[]; text <b>
      min; ARRAY[2.5, 1.50]; numeric <1.50>
      bool_and; ARRAY[true, NULL, false]; boolean <f>
      array_agg; ARRAY[1, NULL]; integer[] <{1,NULL}>
      """)
  void aggregatesElements(String name, String arraySql, String expected) {
    var array = (BoundConstant) bind(arraySql);
    BoundAggregate aggregate =
        binder
            .getCalls()
            .resolveAggregate(name, List.of(new BoundColumn(0, array.type().getElementType(), -1)));
    Accumulator accumulator =
        aggregate.createAccumulator(
            new OutputStyle(ExpressionEvaluator.ZONE, IntervalStyle.POSTGRES));
    ((List<?>) array.value()).forEach(element -> accumulator.add(new Object[] {element}));
    assertThat(ExpressionEvaluator.describeValue(aggregate.type(), accumulator.getResult()))
        .isEqualTo(expected);
  }

  private BoundExpression bind(String sql) {
    return binder.bind(SqlParser.parseExpression(sql));
  }

  private void assertTooComplex(Expression node) {
    assertThatThrownBy(() -> binder.bind(node))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
  }
}
