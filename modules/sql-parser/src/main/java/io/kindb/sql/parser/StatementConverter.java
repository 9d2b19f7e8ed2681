package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CLOSE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONCURRENTLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CREATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEALLOCATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISCARD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FETCH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MOVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RESET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_additional_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_analyze_keyword;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_comment_on_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_copy_from_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_copy_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_copy_to_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_data_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_declare_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_explain_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_lock_table;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_alter;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_create;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_drop;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_script_additional;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_script_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_script_transaction;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_set_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_show_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_truncate_stmt;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNLISTEN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VACUUM;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.Statement;

/** Dispatches a statement to the converter of its family, through the grammar's grouping rules. */
final class StatementConverter {
  private StatementConverter() {}

  static Statement readStatement(SyntaxNode node) {
    return switch (node.peekRule()) {
      case RULE_schema_statement,
          RULE_schema_create,
          RULE_script_statement,
          RULE_script_additional,
          RULE_additional_statement,
          RULE_copy_statement ->
          node.readNextRule(StatementConverter::readStatement);
      case RULE_data_statement -> node.readNextRule(DmlConverter::convertDataStatement);
      case RULE_script_transaction ->
          node.readNextRule(StatementConverter::readTransactionStatement);
      case RULE_declare_statement -> node.readNextRule(CursorConverter::convertDeclare);
      case RULE_set_statement -> node.readNextRule(SessionConverter::convertSet);
      case RULE_show_statement -> node.readNextRule(SessionConverter::convertShow);
      case RULE_explain_statement -> node.readNextRule(UtilityConverter::convertExplain);
      case RULE_copy_from_statement, RULE_copy_to_statement ->
          node.readNextRule(CopyConverter::convertCopy);
      case RULE_analyze_keyword -> UtilityConverter.readAnalyze(node);
      case RULE_schema_alter -> createDdl(node, node.readNextRule(AlterConverter::convertAlter));
      case RULE_schema_drop -> createDdl(node, node.readNextRule(DdlConverter::convertDrop));
      case RULE_comment_on_statement ->
          createDdl(node, node.readNextRule(CommentConverter::convertComment));
      case RULE_truncate_stmt -> createDdl(node, node.readNextRule(DdlConverter::convertTruncate));

      default -> readKeywordStatement(node);
    };
  }

  private static Statement readTransactionStatement(SyntaxNode node) {
    return node.peekRule() == RULE_lock_table
        ? createDdl(node, node.readNextRule(DdlConverter::convertLockTable))
        : TransactionConverter.convertControlStatement(node);
  }

  private static Statement readKeywordStatement(SyntaxNode node) {
    return switch (node.peekToken()) {
      case CREATE -> createDdl(node, DdlConverter.readCreate(node));
      case FETCH, MOVE -> CursorConverter.readFetch(node);
      case CLOSE -> CursorConverter.readClose(node);
      case UNLISTEN -> SessionConverter.readUnlisten(node);
      case VACUUM -> UtilityConverter.readVacuum(node);
      case RESET -> SessionConverter.readReset(node);
      case DISCARD -> SessionConverter.readDiscard(node);
      case DEALLOCATE -> SessionConverter.readDeallocate(node);
      default -> throw node.createUnsupportedError();
    };
  }

  private static DdlStatement createDdl(SyntaxNode node, DdlCommand command) {
    return new DdlStatement(
        command,
        node.getSourceText(),
        (command instanceof DdlCommand.CreateIndex || command instanceof DdlCommand.Drop)
            && node.containsToken(CONCURRENTLY));
  }
}
