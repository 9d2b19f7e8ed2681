package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BEGIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BIGINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMITTED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COPY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CREATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DECIMAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DELIMITER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DROP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ENCODING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ESCAPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FORCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FORMAT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FUNCTION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTEGER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ISOLATION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LOCAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NAMES;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NUMERIC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ONLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.QUOTE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.READ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.REPEATABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SCHEMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SELECT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SERIALIZABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SMALLINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.START;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STDIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STDOUT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNCOMMITTED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WRITE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Rewrites valid PostgreSQL syntax that the grammar rejects into an equivalent that it accepts. */
final class TokenRewriter {
  /** The qualifier of a join's alias in its USING list. No identifier can be empty. */
  static final String JOIN_ALIAS_QUALIFIER = "";

  private TokenRewriter() {}

  /** Edits the tokens of one statement, which end with EOF. */
  static void rewriteStatement(List<SqlToken> tokens) {
    rewriteExpression(tokens);
    moveJoinAliases(tokens);
    switch (tokens.getFirst().getType()) {
      case BEGIN, START -> separateTransactionModes(tokens);
      case SET -> {
        expandParameterShorthand(tokens);
        separateTransactionModes(tokens);
        joinParameterNameParts(tokens);
      }
      case SQLParser.SHOW, SQLParser.RESET -> joinParameterNameParts(tokens);
      case CREATE, ALTER -> {
        respellSequenceType(tokens);
        moveCollations(tokens);
        ConstraintAttributeOrder.sortClauses(tokens);
      }
      case DROP -> respellDropFunction(tokens);
      case COPY -> respellCopyOptions(tokens);
      default -> {}
    }
  }

  /** Joins the sign and the digits of a negative scale, as in {@code numeric(3, -2)}. */
  static void rewriteExpression(List<SqlToken> tokens) {
    for (int index = 4; index < tokens.size() - 1; index++) {
      int typeKeyword = tokens.get(index - 4).getType();
      SqlToken digits = tokens.get(index + 1);
      if (tokens.get(index).getType() == MINUS
          && (typeKeyword == NUMERIC || typeKeyword == DECIMAL || typeKeyword == DEC)
          && tokens.get(index - 3).getType() == LEFT_PAREN
          && tokens.get(index - 1).getType() == COMMA
          && digits.getType() == SQLParser.Integer) {
        tokens.remove(index);
        digits.setText("-" + digits.getText());
      }
    }
  }

  /** Rewrites {@code USING (a, b) AS name} as {@code USING (a, b, "".name)}. */
  private static void moveJoinAliases(List<SqlToken> tokens) {
    for (int index = 0; index < tokens.size() - 2; index++) {
      if (tokens.get(index).getType() != USING || tokens.get(index + 1).getType() != LEFT_PAREN) {
        continue;
      }
      int end = index + 3;
      while (end < tokens.size() && tokens.get(end).getType() == COMMA) {
        end += 2;
      }
      if (end + 3 < tokens.size()
          && tokens.get(index + 2).getType() != SELECT
          && tokens.get(end).getType() == RIGHT_PAREN
          && tokens.get(end + 1).getType() == AS) {
        SqlToken parenthesis = tokens.get(end);
        tokens.set(end, new SqlToken(COMMA, ",", parenthesis));
        tokens.set(end + 1, new SqlToken(SQLParser.Identifier, JOIN_ALIAS_QUALIFIER, parenthesis));
        tokens.add(end + 2, new SqlToken(DOT, ".", parenthesis));
        tokens.add(end + 4, new SqlToken(RIGHT_PAREN, ")", tokens.get(end + 3)));
      }
    }
  }

  /**
   * Gives {@code DROP FUNCTION} the syntax of {@code DROP TABLE}, without argument lists, since the
   * grammar allows it only one name. The keyword keeps its text.
   */
  private static void respellDropFunction(List<SqlToken> tokens) {
    if (tokens.get(1).getType() != FUNCTION) {
      return;
    }
    tokens.get(1).setType(TABLE);
    var keptTokens = new ArrayList<SqlToken>();
    int depth = 0;
    for (SqlToken token : tokens) {
      int previousDepth = depth;
      depth += StatementScanner.getDepthChange(token.getType());
      if (previousDepth <= 0 && depth <= 0) {
        keptTokens.add(token);
      }
    }
    if (depth == 0) {
      tokens.clear();
      tokens.addAll(keptTokens);
    }
  }

  /**
   * Moves a column's COLLATE clause before NOT NULL, which precedes it in the output of pg_dump.
   */
  private static void moveCollations(List<SqlToken> tokens) {
    for (int index = 3; index < tokens.size() - 2 && tokens.get(1).getType() == TABLE; index++) {
      if (tokens.get(index).getType() == SQLParser.COLLATE
          && tokens.get(index - 1).getType() == NULL
          && tokens.get(index - 2).getType() == NOT
          && tokens.get(index - 3).getType() != SQLParser.IS) {
        int end = tokens.get(index + 2).getType() == DOT ? index + 4 : index + 2;
        Collections.rotate(tokens.subList(index - 2, Math.min(end, tokens.size() - 1)), -2);
      }
    }
  }

  /** Rewrites the other names of the integer types after {@code SEQUENCE ... AS}. */
  private static void respellSequenceType(List<SqlToken> tokens) {
    for (int index = 2; index < tokens.size() && tokens.get(1).getType() == SEQUENCE; index++) {
      SqlToken token = tokens.get(index);
      if (tokens.get(index - 1).getType() == AS) {
        token.setType(
            switch (token.getText()) {
              case "int2" -> SMALLINT;
              case "int", "int4" -> INTEGER;
              case "int8" -> BIGINT;
              default -> token.getType();
            });
      }
    }
  }

  /** Inserts the commas that are optional between transaction modes. */
  private static void separateTransactionModes(List<SqlToken> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      boolean followsMode =
          switch (tokens.get(index - 1).getType()) {
            case SERIALIZABLE, COMMITTED, UNCOMMITTED, WRITE, ONLY, DEFERRABLE -> true;
            case READ -> index > 1 && tokens.get(index - 2).getType() == REPEATABLE;
            default -> false;
          };
      boolean startsMode =
          switch (token.getType()) {
            case ISOLATION, READ, NOT, DEFERRABLE -> true;
            default -> false;
          };
      if (followsMode && startsMode) {
        tokens.add(index++, new SqlToken(COMMA, ",", token));
      }
    }
  }

  /** Rewrites {@code SET ROLE | SCHEMA | NAMES value} as {@code SET parameter TO value}. */
  private static void expandParameterShorthand(List<SqlToken> tokens) {
    int scope = tokens.get(1).getType();
    int keywordIndex = scope == LOCAL || scope == SESSION ? 2 : 1;
    if (tokens.size() != keywordIndex + 3) {
      return;
    }
    SqlToken keyword = tokens.get(keywordIndex);
    String parameter =
        switch (keyword.getType()) {
          case ROLE -> "role";
          case SCHEMA -> "search_path";
          case NAMES -> "client_encoding";
          default -> null;
        };
    if (parameter != null) {
      tokens.set(keywordIndex, new SqlToken(SQLParser.Identifier, parameter, keyword));
      tokens.add(keywordIndex + 1, new SqlToken(TO, "to", keyword));
    }
  }

  /**
   * Rewrites the parameter {@code a.b.c} as {@code a."b.c"}, since the grammar allows two parts.
   */
  private static void joinParameterNameParts(List<SqlToken> tokens) {
    int scope = tokens.get(1).getType();
    int index = (scope == LOCAL || scope == SESSION) && tokens.get(2).getType() != DOT ? 4 : 3;
    while (index + 2 < tokens.size()
        && isNameAfterDot(tokens, index)
        && isNameAfterDot(tokens, index + 2)) {
      SqlToken part = tokens.get(index);
      String name = part.getText() + "." + tokens.get(index + 2).getText();
      tokens.set(index, new SqlToken(SQLParser.Identifier, name, part));
      tokens.subList(index + 1, index + 3).clear();
    }
  }

  private static boolean isNameAfterDot(List<SqlToken> tokens, int index) {
    int type = tokens.get(index).getType();
    return tokens.get(index - 1).getType() == DOT
        && (type == SQLParser.Identifier || type == SQLParser.QuotedIdentifier);
  }

  /** Gives each option after STDIN or STDOUT the one spelling that the grammar has. */
  private static void respellCopyOptions(List<SqlToken> tokens) {
    boolean inOptions = false;
    for (int index = 1; index < tokens.size() - 1; index++) {
      SqlToken token = tokens.get(index);
      int type = token.getType();
      int previousType = tokens.get(index - 1).getType();
      if (!inOptions) {
        inOptions =
            (type == STDIN && previousType == FROM) || (type == STDOUT && previousType == TO);
      } else if (previousType == FORMAT
          && (type == SQLParser.StringConstant || type == SQLParser.QuotedIdentifier)) {
        token.setType(Keywords.getTokenType(token.getText()));
      } else if (previousType == ENCODING && type == SQLParser.Identifier) {
        token.setType(SQLParser.StringConstant);
      } else if (type == AS && (previousType == QUOTE || previousType == ESCAPE)) {
        tokens.remove(index--);
      } else if (token.getText().equals("delimiters")
          && tokens.get(index + 1).getType() == SQLParser.StringConstant) {
        tokens.set(index, new SqlToken(DELIMITER, "delimiter", token));
        if (previousType == USING) {
          tokens.remove(--index);
        }
      } else if (type == NULL && previousType == FORCE) {
        // The grammar has only FORCE NOT NULL, so CopyConverter tells them apart by the text.
        tokens.add(index++, new SqlToken(NOT, "", token));
      }
    }
  }
}
