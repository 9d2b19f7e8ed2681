package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readExpression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FETCH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FIRST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.KEY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LIMIT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LOCKED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NEXT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOWAIT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OF;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OFFSET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ONLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROWS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SHARE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SKIP_;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UPDATE;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.Query.CommonTable;
import io.kindb.sql.ast.Query.RowLock;
import io.kindb.sql.ast.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the clauses around a query body. As in PostgreSQL, those inside and outside the body's
 * parentheses belong to one query, and each may appear once.
 */
final class QueryClauses {
  private final Query.Body body;
  private List<CommonTable> with;
  private List<SortKey> orderBy;
  private @Nullable Expression limit;
  private @Nullable Expression offset;
  private @Nullable RowLock lock;

  QueryClauses(Query inner) {
    body = inner.body();
    with = inner.with();
    orderBy = inner.orderBy();
    limit = inner.limit();
    offset = inner.offset();
    lock = inner.lock();
  }

  void addWith(SyntaxNode node, List<CommonTable> commonTables) {
    if (!commonTables.isEmpty()) {
      refuseDuplicate(node, !with.isEmpty(), "WITH");
      with = commonTables;
    }
  }

  void readClause(SyntaxNode node) {
    switch (node.peekToken()) {
      case LIMIT, FETCH -> {
        refuseDuplicate(node, limit != null, "LIMIT");
        limit = readLimit(node);
      }
      case OFFSET -> {
        refuseDuplicate(node, offset != null, "OFFSET");
        node.requireTokens(OFFSET);
        offset = readExpression(node);
        node.acceptAnyToken(ROW, ROWS);
      }
      case FOR -> {
        if (lock != null) {
          throw node.createUnsupportedError("more than one locking clause");
        }
        lock = readLock(node);
      }
      default -> {
        refuseDuplicate(node, !orderBy.isEmpty(), "ORDER BY");
        orderBy = QueryConverter.readOrderBy(node);
      }
    }
  }

  Query buildQuery() {
    return new Query(with, body, orderBy, limit, offset, lock);
  }

  private static Expression readLimit(SyntaxNode node) {
    if (node.acceptTokens(LIMIT)) {
      return node.acceptTokens(ALL) ? Literal.NULL : readExpression(node);
    }
    node.requireTokens(FETCH);
    node.acceptAnyToken(FIRST, NEXT);
    Expression rowCount =
        node.peekRule() == RULE_vex ? readExpression(node) : new Literal(Literal.Kind.INTEGER, "1");
    node.acceptAnyToken(ROW, ROWS);
    node.requireTokens(ONLY);
    return rowCount;
  }

  private static RowLock readLock(SyntaxNode node) {
    node.requireTokens(FOR);
    RowLock.Strength strength;
    if (node.acceptTokens(UPDATE)) {
      strength = RowLock.Strength.UPDATE;
    } else if (node.acceptTokens(NO, KEY, UPDATE)) {
      strength = RowLock.Strength.NO_KEY_UPDATE;
    } else {
      strength = node.acceptTokens(KEY) ? RowLock.Strength.KEY_SHARE : RowLock.Strength.SHARE;
      node.requireTokens(SHARE);
    }
    List<String> tableNames =
        node.acceptTokens(OF) ? NameConverter.readSimpleNames(node) : List.of();
    RowLock.WaitOption waitOption = RowLock.WaitOption.WAIT;
    if (node.acceptTokens(NOWAIT)) {
      waitOption = RowLock.WaitOption.NOWAIT;
    } else if (node.acceptTokens(SKIP_, LOCKED)) {
      waitOption = RowLock.WaitOption.SKIP_LOCKED;
    }
    return new RowLock(strength, tableNames, waitOption);
  }

  private static void refuseDuplicate(SyntaxNode node, boolean duplicate, String clause) {
    if (duplicate) {
      throw node.createSyntaxError("multiple " + clause + " clauses not allowed");
    }
  }
}
