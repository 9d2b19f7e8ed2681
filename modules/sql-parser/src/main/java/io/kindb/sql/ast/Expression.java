package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value expression.
 *
 * <p>Syntax that PostgreSQL rewrites is rewritten in the same way:
 *
 * <ul>
 *   <li>{@code !=} is the operator {@code <>}. LIKE and ILIKE are {@code ~~} and {@code ~~*}, and
 *       their negations {@code !~~} and {@code !~~*}. ESCAPE wraps the pattern in {@code
 *       like_escape(pattern, escape)}.
 *   <li>{@code type 'text'} is a {@link Cast}. A minus sign before a number is part of the literal.
 *   <li>COALESCE, NULLIF, GREATEST and LEAST are function calls, as are {@code current_timestamp},
 *       {@code current_date}, {@code localtimestamp}, {@code current_user}, {@code current_role},
 *       {@code user}, {@code session_user}, {@code current_schema} and {@code current_catalog}.
 *   <li>Keyword arguments become positional: {@code extract('field', x)}, {@code position(string,
 *       substring)}, {@code substring(string, start, count)}, {@code btrim}, {@code ltrim}, {@code
 *       rtrim}, and {@code timezone(zone, x)} for AT TIME ZONE.
 * </ul>
 */
public sealed interface Expression {
  /** Returns the direct subexpressions, without entering subqueries. */
  default List<Expression> getChildren() {
    return ExpressionChildren.listChildren(this);
  }

  /** A constant. {@code text} is the unescaped string, the number, "true", "false" or "null". */
  record Literal(Kind kind, String text) implements Expression {
    public static final Literal NULL = new Literal(Kind.NULL, "null");
    public static final Literal TRUE = new Literal(Kind.BOOLEAN, "true");
    public static final Literal FALSE = new Literal(Kind.BOOLEAN, "false");

    /** An INTEGER has digits only, of any length; a DECIMAL has a point or an exponent. */
    public enum Kind {
      NULL,
      BOOLEAN,
      INTEGER,
      DECIMAL,
      STRING
    }
  }

  /** {@code $number}, counted from 1. */
  record Parameter(int number) implements Expression {}

  /** {@code [table.]name}. */
  record ColumnReference(@Nullable QualifiedName table, String name) implements Expression {}

  /** {@code *} or {@code table.*}. */
  record Star(@Nullable QualifiedName table) implements Expression {}

  /** DEFAULT in a VALUES row or an assignment. */
  record Default() implements Expression {}

  /** A prefix operator, such as {@code -} or {@code ~}. */
  record UnaryOperation(String operator, Expression operand) implements Expression {}

  /** An infix operator, such as {@code +}, {@code <=} or {@code ||}. */
  record BinaryOperation(String operator, Expression left, Expression right)
      implements Expression {}

  /** A conjunction of two or more operands. */
  record And(List<Expression> operands) implements Expression {}

  /** A disjunction of two or more operands. */
  record Or(List<Expression> operands) implements Expression {}

  record Not(Expression operand) implements Expression {}

  /** {@code operand IS [NOT] NULL | TRUE | FALSE | UNKNOWN}. */
  record Is(Expression operand, Test test, boolean negated) implements Expression {
    /** The keyword after IS. */
    public enum Test {
      NULL,
      TRUE,
      FALSE,
      UNKNOWN
    }
  }

  /** {@code left IS [NOT] DISTINCT FROM right}. */
  record IsDistinct(Expression left, Expression right, boolean negated) implements Expression {}

  /** {@code operand [NOT] BETWEEN low AND high}. */
  record Between(Expression operand, Expression low, Expression high, boolean negated)
      implements Expression {}

  /** {@code operand [NOT] IN (values)}. */
  record InList(Expression operand, List<Expression> values, boolean negated)
      implements Expression {}

  /** {@code left operator ANY (array)}, or ALL if {@code all}. */
  record ArrayComparison(String operator, Expression left, Expression array, boolean all)
      implements Expression {}

  /** {@code left operator ANY | ALL (query)}. IN is {@code = ANY}, and NOT IN is {@code <> ALL}. */
  record SubqueryComparison(String operator, Expression left, Query query, boolean all)
      implements Expression {}

  record Exists(Query query) implements Expression {}

  record ScalarSubquery(Query query) implements Expression {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query) implements Expression {}

  /** {@code ARRAY[elements]}. */
  record ArrayConstructor(List<Expression> elements) implements Expression {}

  /** {@code ROW(fields)} or {@code (a, b)}. */
  record RowConstructor(List<Expression> fields) implements Expression {}

  /** {@code array[index]}. */
  record Subscript(Expression array, Expression index, boolean followsSubscript)
      implements Expression {}

  /** {@code (row).field}. */
  record FieldSelection(Expression row, String field) implements Expression {}

  /** {@code name => value}, as an argument of a stored function. */
  record NamedArgument(String name, Expression value) implements Expression {}

  record Cast(Expression operand, TypeName type) implements Expression {}

  /** {@code operand COLLATE collation}; the name has no schema. */
  record Collate(Expression operand, String collation) implements Expression {}

  /** {@code CASE [operand] WHEN ... [ELSE elseResult] END}. */
  record Case(@Nullable Expression operand, List<When> branches, @Nullable Expression elseResult)
      implements Expression {
    /** With an operand, {@code condition} is the value that the operand is compared with. */
    public record When(Expression condition, Expression result) {}
  }

  /**
   * A scalar, aggregate, window or set-returning function call.
   *
   * @param name without its schema if that is {@code pg_catalog}
   * @param star true for {@code name(*)}, which has no arguments
   * @param orderBy the ORDER BY among an aggregate's arguments or, if {@code withinGroup}, in
   *     WITHIN GROUP
   */
  record FunctionCall(
      QualifiedName name,
      List<Expression> arguments,
      boolean star,
      boolean distinct,
      List<SortKey> orderBy,
      boolean withinGroup,
      @Nullable Expression filter,
      @Nullable Window window)
      implements Expression {
    /**
     * An OVER clause, which may extend the window {@code baseName}. A null {@code frame} is the
     * default one.
     */
    public record Window(
        @Nullable String baseName,
        List<Expression> partitionBy,
        List<SortKey> orderBy,
        @Nullable WindowFrame<Expression> frame) {}

    public FunctionCall withArguments(List<Expression> newArguments) {
      return new FunctionCall(
          name, newArguments, star, distinct, orderBy, withinGroup, filter, window);
    }

    public FunctionCall withName(QualifiedName newName) {
      return new FunctionCall(
          newName, arguments, star, distinct, orderBy, withinGroup, filter, window);
    }

    /** Returns a call with no aggregate or window clauses. */
    public static FunctionCall of(String name, List<Expression> arguments) {
      return new FunctionCall(
          QualifiedName.of(name), arguments, false, false, List.of(), false, null, null);
    }
  }
}
