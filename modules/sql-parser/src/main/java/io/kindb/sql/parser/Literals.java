package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOLLAR_NUMBER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FALSE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRUE;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Expression.Parameter;
import io.kindb.sql.ast.Expression.UnaryOperation;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Converts the tokens that are complete expressions. */
final class Literals {
  /** The Bind message counts parameters in 16 bits. */
  private static final int MAX_PARAMETER_NUMBER = 65_535;

  private Literals() {}

  /** Returns the literal or parameter that {@code token} is, or null for any other token. */
  static @Nullable Expression convertToken(SqlToken token) {
    return switch (token.getType()) {
      case SQLParser.Integer -> new Literal(Literal.Kind.INTEGER, token.getText());
      case SQLParser.Numeric -> new Literal(Literal.Kind.DECIMAL, token.getText());
      case SQLParser.StringConstant -> createString(token.getText());
      case TRUE -> Literal.TRUE;
      case FALSE -> Literal.FALSE;
      case NULL -> Literal.NULL;
      case DOLLAR_NUMBER -> convertParameter(token);
      default -> null;
    };
  }

  static Literal createString(String value) {
    return new Literal(Literal.Kind.STRING, value);
  }

  /** Applies a minus sign. It becomes part of a number, so that -2147483648 is an integer. */
  static Expression negateOperand(Expression operand) {
    if (operand instanceof Literal(Literal.Kind kind, String text)
        && (kind == Literal.Kind.INTEGER || kind == Literal.Kind.DECIMAL)) {
      return new Literal(kind, text.startsWith("-") ? text.substring(1) : "-" + text);
    }
    return new UnaryOperation("-", operand);
  }

  private static Parameter convertParameter(SqlToken token) {
    String text = token.getText();
    int number = text.length() < 10 ? Integer.parseInt(text, 1, text.length(), 10) : 0;
    if (number < 1 || number > MAX_PARAMETER_NUMBER) {
      throw token.addPosition(
          new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text));
    }
    return new Parameter(number);
  }
}
