package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ABORT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AND;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BEGIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMIT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMITTED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.END;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ISOLATION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEVEL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ONLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.READ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RELEASE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.REPEATABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROLLBACK;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_transaction_mode;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SAVEPOINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SERIALIZABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.START;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRANSACTION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNCOMMITTED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WORK;

import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.SessionStatement.Begin;
import io.kindb.sql.ast.SessionStatement.Commit;
import io.kindb.sql.ast.SessionStatement.IsolationLevel;
import io.kindb.sql.ast.SessionStatement.ReleaseSavepoint;
import io.kindb.sql.ast.SessionStatement.Rollback;
import io.kindb.sql.ast.SessionStatement.RollbackToSavepoint;
import io.kindb.sql.ast.SessionStatement.Savepoint;
import io.kindb.sql.ast.SessionStatement.TransactionModes;

/** Converts transaction control statements and transaction modes. */
final class TransactionConverter {
  private TransactionConverter() {}

  static SessionStatement convertControlStatement(SyntaxNode node) {
    if (node.acceptTokens(START, TRANSACTION)) {
      return new Begin("START TRANSACTION", readModes(node));
    }
    if (node.acceptTokens(SAVEPOINT)) {
      return new Savepoint(node.readText());
    }
    if (node.acceptTokens(RELEASE)) {
      return new ReleaseSavepoint(readSavepointName(node));
    }
    int keyword = node.peekToken();
    if (!node.acceptAnyToken(BEGIN, COMMIT, END, ROLLBACK, ABORT)) {
      throw node.createUnsupportedError();
    }
    node.acceptAnyToken(TRANSACTION, WORK);
    node.acceptTokens(AND, NO, CHAIN);
    return switch (keyword) {
      case BEGIN -> new Begin("BEGIN", readModes(node));
      case COMMIT, END -> new Commit();
      default ->
          node.acceptTokens(TO) ? new RollbackToSavepoint(readSavepointName(node)) : new Rollback();
    };
  }

  /** Reads a list of modes, in which a later mode replaces an earlier one of its kind. */
  static TransactionModes readModes(SyntaxNode parent) {
    var modes = new TransactionModes(null, null);
    while (parent.peekRule() == RULE_transaction_mode) {
      TransactionModes previous = modes;
      modes = parent.readNextRule(node -> applyMode(node, previous));
    }
    return modes;
  }

  private static TransactionModes applyMode(SyntaxNode node, TransactionModes modes) {
    if (node.acceptTokens(ISOLATION, LEVEL)) {
      return new TransactionModes(readIsolationLevel(node), modes.readOnly());
    }
    if (node.acceptTokens(READ)) {
      return new TransactionModes(modes.isolationLevel(), node.readToken().getType() == ONLY);
    }
    node.requireTokens(NOT, DEFERRABLE);
    return modes;
  }

  private static IsolationLevel readIsolationLevel(SyntaxNode node) {
    if (node.acceptTokens(READ, COMMITTED)) {
      return IsolationLevel.READ_COMMITTED;
    }
    if (node.acceptTokens(READ, UNCOMMITTED)) {
      return IsolationLevel.READ_UNCOMMITTED;
    }
    if (node.acceptTokens(REPEATABLE, READ)) {
      return IsolationLevel.REPEATABLE_READ;
    }
    node.requireTokens(SERIALIZABLE);
    return IsolationLevel.SERIALIZABLE;
  }

  private static String readSavepointName(SyntaxNode node) {
    node.acceptTokens(SAVEPOINT);
    return node.readText();
  }
}
