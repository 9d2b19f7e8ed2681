package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readExpressions;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AND;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BETWEEN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURRENT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PARTITION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PRECEDING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_frame_bound;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_frame_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_partition_by_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_window_definition;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNBOUNDED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WINDOW;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.FunctionCall.Window;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.WindowFrame;
import io.kindb.sql.ast.WindowFrame.Bound;
import io.kindb.sql.ast.WindowFrame.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Converts OVER and WINDOW clauses. */
final class WindowConverter {
  private WindowConverter() {}

  static Window readOverClause(SyntaxNode node) {
    String name = NameConverter.readOptionalIdentifier(node);
    return name != null
        ? new Window(name, List.of(), List.of(), null)
        : node.readRule(RULE_window_definition, WindowConverter::convertWindow);
  }

  static List<Query.NamedWindow> readWindowClause(SyntaxNode node) {
    if (!node.acceptTokens(WINDOW)) {
      return List.of();
    }
    var windows = new ArrayList<Query.NamedWindow>();
    for (String name = NameConverter.readOptionalIdentifier(node);
        name != null;
        name = NameConverter.readOptionalIdentifier(node)) {
      node.requireTokens(AS);
      windows.add(
          new Query.NamedWindow(
              name, node.readRule(RULE_window_definition, WindowConverter::convertWindow)));
    }
    return windows;
  }

  private static Window convertWindow(SyntaxNode node) {
    return new Window(
        NameConverter.readOptionalIdentifier(node),
        node.readOptionalList(
            RULE_partition_by_columns,
            clause -> {
              clause.requireTokens(PARTITION, BY);
              return readExpressions(clause);
            }),
        QueryConverter.readOrderBy(node),
        node.readOptionalRule(RULE_frame_clause, WindowConverter::convertFrame));
  }

  private static WindowFrame<Expression> convertFrame(SyntaxNode node) {
    WindowFrame.Mode mode = WindowFrame.Mode.valueOf(node.readText().toUpperCase(Locale.ROOT));
    node.acceptTokens(BETWEEN);
    Bound<Expression> start = node.readRule(RULE_frame_bound, WindowConverter::convertBound);
    Bound<Expression> end =
        node.acceptTokens(AND)
            ? node.readRule(RULE_frame_bound, WindowConverter::convertBound)
            : new Bound<>(Kind.CURRENT_ROW, null);
    if (start.kind() == Kind.UNBOUNDED_FOLLOWING
        || end.kind() == Kind.UNBOUNDED_PRECEDING
        || start.kind().compareTo(end.kind()) > 0) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          ("a frame cannot extend from " + start.kind() + " to " + end.kind()).replace('_', ' '));
    }
    return new WindowFrame<>(mode, start, end);
  }

  /** The grammar takes UNBOUNDED for the name of a column. */
  private static Bound<Expression> convertBound(SyntaxNode node) {
    if (node.acceptTokens(CURRENT, ROW)) {
      return new Bound<>(Kind.CURRENT_ROW, null);
    }
    Expression offset = ExpressionConverter.readExpression(node);
    boolean precedes = node.readToken().getType() == PRECEDING;
    if (node.getFirstToken().getType() == UNBOUNDED
        && offset instanceof Expression.ColumnReference) {
      return new Bound<>(precedes ? Kind.UNBOUNDED_PRECEDING : Kind.UNBOUNDED_FOLLOWING, null);
    }
    return new Bound<>(precedes ? Kind.PRECEDING : Kind.FOLLOWING, offset);
  }
}
