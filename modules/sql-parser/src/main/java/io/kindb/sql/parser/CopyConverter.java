package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BINARY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COPY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CSV;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FORCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.QUOTE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_copy_option;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_copy_option_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_data_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identifier_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identifier_list_in_paren;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_stmt;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_cols;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STDIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STDOUT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TEXT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Option;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.Statement.Copy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts COPY, with its options in both the old and the parenthesized syntax. */
final class CopyConverter {
  private record Source(
      @Nullable QualifiedName table, List<String> columnNames, @Nullable Query query) {}

  private CopyConverter() {}

  static Copy convertCopy(SyntaxNode node) {
    node.requireTokens(COPY);
    Source source =
        node.peekRule() == RULE_table_cols
            ? node.readNextRule(CopyConverter::convertTable)
            : new Source(
                null, List.of(), node.readRule(RULE_data_statement, CopyConverter::convertQuery));
    boolean from = node.readToken().getType() == FROM;
    if (!node.acceptAnyToken(STDIN, STDOUT)) {
      throw node.createUnsupportedError("COPY with a file or program on the server")
          .withField(SqlException.Field.HINT, "Use STDIN or STDOUT, or psql's \\copy command.");
    }
    node.acceptTokens(WITH);
    List<Option> options =
        node.readOptionalList(
            RULE_copy_option_list,
            list -> list.readRules(RULE_copy_option, CopyConverter::convertOption));
    return new Copy(source.table(), source.columnNames(), source.query(), from, options);
  }

  private static Source convertTable(SyntaxNode node) {
    return new Source(
        NameConverter.readQualifiedName(node),
        node.readOptionalList(RULE_columns, NameConverter::readIdentifiers),
        null);
  }

  private static Query convertQuery(SyntaxNode node) {
    if (node.peekRule() != RULE_select_stmt) {
      throw node.createUnsupportedError("a data-modifying statement in COPY");
    }
    return QueryConverter.readQuery(node);
  }

  private static Option convertOption(SyntaxNode node) {
    String name = readOptionName(node);
    node.acceptTokens(AS);
    return new Option(name, node.hasNext() ? readOptionValues(node) : List.of());
  }

  private static String readOptionName(SyntaxNode node) {
    if (node.acceptTokens(FORCE, QUOTE)) {
      return "force_quote";
    }
    if (node.acceptTokens(FORCE)) {
      String name = node.readText().isEmpty() ? "force_null" : "force_not_null";
      node.requireTokens(NULL);
      return name;
    }
    return switch (node.peekToken()) {
      case CSV, TEXT, BINARY -> "format";
      default -> node.readText();
    };
  }

  private static List<String> readOptionValues(SyntaxNode node) {
    return switch (node.peekRule()) {
      case RULE_identifier_list_in_paren -> node.readNextRule(CopyConverter::readOptionValues);
      case RULE_identifier_list -> node.readNextRule(NameConverter::readIdentifiers);
      default -> List.of(node.readText());
    };
  }
}
