package io.kindb.sql.parser;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Parses SQL text. Thread-safe.
 *
 * <p>Failures are {@link SqlException}s with a position: 42601 for invalid syntax, 0A000 for syntax
 * that the tree cannot represent, 54001 for excessive nesting and 54000 for excessive length.
 */
public final class SqlParser {
  public static final int MAX_QUERY_TOKEN_COUNT = 2_000_000;

  private static final String WARM_UP_STATEMENTS =
      """
      SET application_name = 'warm-up'; BEGIN; COMMIT; ROLLBACK;
      SELECT a, count(*) FROM t WHERE a = $1 AND b IN (1, 'x') ORDER BY a DESC LIMIT 1;
      INSERT INTO t (a, b) VALUES ($1, now()) RETURNING a;
      UPDATE t SET a = a + 1, b = $1 WHERE a = $2;
      DELETE FROM t WHERE a = $1;
      COPY t (a, b) FROM STDIN;
      CREATE TABLE t (a bigint PRIMARY KEY, b text NOT NULL REFERENCES t ON DELETE CASCADE);
      ALTER TABLE t ADD COLUMN c integer DEFAULT 0;
      """;

  /** {@code nodeCount} is the number of names, keywords, operators and values in the text. */
  public record ParsedQuery(List<Statement> statements, int nodeCount) {}

  private SqlParser() {}

  /** Parses statements separated by semicolons, and omits the empty ones. */
  public static List<Statement> parseStatements(String sql) {
    return parseQuery(sql, MAX_QUERY_TOKEN_COUNT).statements();
  }

  /** {@code maxTokenCount} limits all statements together, and counts a value in VALUES as one. */
  public static ParsedQuery parseQuery(String sql, int maxTokenCount) {
    var scanner = new StatementScanner(sql, maxTokenCount);
    List<Statement> statements = new ArrayList<>(1);
    while (scanner.skipToStatement()) {
      List<SqlToken> tokens = scanner.scanStatement();
      Statement procedural = ExtensionConverter.convertStatement(tokens);
      if (procedural == null) {
        procedural = RoutineConverter.convertStatement(tokens);
      }
      if (procedural != null) {
        statements.add(procedural);
        continue;
      }
      TokenRewriter.rewriteStatement(tokens);
      ParserRuleContext tree = GrammarParser.parseStatement(tokens);
      Statement statement = RoleConverter.convertStatement(tokens);
      if (statement == null) {
        statement = NamespaceConverter.convertStatement(tokens);
      }
      if (statement == null) {
        statement = PublicationConverter.convertStatement(tokens);
      }
      statements.add(
          statement != null
              ? statement
              : SyntaxNode.readTree(tree, StatementConverter::readStatement));
    }
    return new ParsedQuery(statements, scanner.getNodeCount());
  }

  /** Parses one expression, such as a stored default or CHECK condition. */
  public static Expression parseExpression(String sql) {
    List<SqlToken> tokens = scanSoleStatement(sql);
    TokenRewriter.rewriteExpression(tokens);
    return SyntaxNode.readTree(
        GrammarParser.parseExpression(tokens), ExpressionConverter::convertExpression);
  }

  /** Parses a function's name with optional argument types, as in {@code f(int, text)}. */
  public static RoutineCommand.Reference parseFunctionSignature(String sql) {
    return RoutineConverter.convertSignature(scanSoleStatement(sql));
  }

  private static List<SqlToken> scanSoleStatement(String sql) {
    var scanner = new StatementScanner(sql, MAX_QUERY_TOKEN_COUNT);
    List<SqlToken> tokens = scanner.scanStatement();
    if (scanner.skipToStatement()) {
      throw tokens.getLast().createSyntaxError();
    }
    return tokens;
  }

  /** Returns the grammar's keywords in lower case and alphabetical order. */
  public static List<String> listKeywords() {
    return Keywords.listKeywords();
  }

  /** Loads the grammar, which takes about a second. Call it before an event loop parses SQL. */
  public static void warmUp() {
    parseStatements(WARM_UP_STATEMENTS);
  }

  /** Parses the stored text of one query. */
  public static Query parseStoredQuery(String sql) {
    return (Query) parseStatements(sql).getFirst();
  }
}
