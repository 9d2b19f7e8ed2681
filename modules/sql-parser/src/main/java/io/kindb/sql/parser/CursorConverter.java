package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ABSOLUTE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ASENSITIVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BACKWARD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CLOSE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURSOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DECLARE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FETCH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FIRST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FORWARD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.HOLD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INSENSITIVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LAST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NEXT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PRIOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RELATIVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_fetch_move_direction;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SCROLL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITHOUT;

import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.SessionStatement.Fetch.Direction;
import io.kindb.sql.ast.Statement;

/** Converts DECLARE, FETCH, MOVE and CLOSE. */
final class CursorConverter {
  private record Movement(Direction direction, long count) {}

  private CursorConverter() {}

  static Statement convertDeclare(SyntaxNode node) {
    node.requireTokens(DECLARE);
    String name = node.readText();
    node.acceptAnyToken(INSENSITIVE, ASENSITIVE);
    boolean noScroll = node.acceptTokens(NO, SCROLL);
    node.requireTokens(CURSOR);
    boolean holdable = node.acceptTokens(WITH, HOLD);
    node.acceptTokens(WITHOUT, HOLD);
    node.requireTokens(FOR);
    return new Statement.DeclareCursor(
        name, holdable, noScroll, QueryConverter.readQuery(node), node.getSourceText());
  }

  static Statement readFetch(SyntaxNode node) {
    boolean returnsRows = node.readToken().getType() == FETCH;
    Movement movement =
        node.peekRule() == RULE_fetch_move_direction
            ? node.readNextRule(CursorConverter::convertMovement)
            : new Movement(Direction.FORWARD, 1);
    node.acceptAnyToken(FROM, IN);
    return new SessionStatement.Fetch(
        node.readText(), returnsRows, movement.direction, movement.count);
  }

  static Statement readClose(SyntaxNode node) {
    node.requireTokens(CLOSE);
    return new SessionStatement.CloseCursor(node.acceptTokens(ALL) ? null : node.readText());
  }

  private static Movement convertMovement(SyntaxNode node) {
    int keyword = node.peekToken();
    node.acceptAnyToken(NEXT, PRIOR, FIRST, LAST, ABSOLUTE, RELATIVE, FORWARD, BACKWARD);
    long count =
        node.acceptTokens(ALL)
            ? Long.MAX_VALUE
            : node.hasNext() ? node.readNextRule(NameConverter::convertInteger) : 1;
    return switch (keyword) {
      case PRIOR, BACKWARD -> new Movement(Direction.FORWARD, -count);
      case FIRST, ABSOLUTE -> new Movement(Direction.ABSOLUTE, count);
      case LAST -> new Movement(Direction.ABSOLUTE, -1);
      case RELATIVE -> new Movement(Direction.RELATIVE, count);
      default -> new Movement(Direction.FORWARD, count);
    };
  }
}
