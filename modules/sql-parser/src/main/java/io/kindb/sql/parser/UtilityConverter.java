package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXPLAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_analyze_keyword;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_analyze_mode;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_data_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_explain_option;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_explain_query;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_inheritance_specified_table_cols;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_cols_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vacuum_mode;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VACUUM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VERBOSE;

import io.kindb.sql.ast.Option;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ast.Statement.Explain;
import io.kindb.sql.ast.Statement.Maintenance;
import java.util.ArrayList;
import java.util.List;

/** Converts EXPLAIN, VACUUM and ANALYZE. */
final class UtilityConverter {
  private UtilityConverter() {}

  static Explain convertExplain(SyntaxNode node) {
    node.requireTokens(EXPLAIN);
    List<Option> options =
        new ArrayList<>(
            node.readRules(RULE_explain_option, UtilityConverter::convertExplainOption));
    if (node.acceptRule(RULE_analyze_keyword)) {
      options.add(new Option("analyze", List.of()));
    }
    if (node.acceptTokens(VERBOSE)) {
      options.add(new Option("verbose", List.of()));
    }
    Statement statement =
        node.readRule(
            RULE_explain_query,
            query -> query.readRule(RULE_data_statement, DmlConverter::convertDataStatement));
    return new Explain(statement, List.copyOf(options));
  }

  static Maintenance readVacuum(SyntaxNode node) {
    node.requireTokens(VACUUM);
    node.acceptRule(RULE_vacuum_mode);
    return new Maintenance("VACUUM", readTables(node));
  }

  static Maintenance readAnalyze(SyntaxNode node) {
    node.acceptRule(RULE_analyze_keyword);
    node.acceptTokens(VERBOSE);
    while (node.peekRule() == RULE_analyze_mode) {
      node.acceptRule(RULE_analyze_mode);
    }
    return new Maintenance("ANALYZE", readTables(node));
  }

  private static Option convertExplainOption(SyntaxNode node) {
    String name = node.acceptRule(RULE_analyze_keyword) ? "analyze" : node.readText();
    return new Option(name, node.hasNext() ? List.of(node.readText()) : List.of());
  }

  private static List<QualifiedName> readTables(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_table_cols_list,
        list ->
            list.readRules(
                RULE_inheritance_specified_table_cols,
                node -> {
                  QualifiedName table = NameConverter.readTableName(node);
                  node.acceptRule(RULE_columns);
                  return table;
                }));
  }
}
