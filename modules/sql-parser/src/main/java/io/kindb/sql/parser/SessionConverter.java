package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AUTHORIZATION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHARACTERISTICS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONSTRAINTS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEALLOCATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISCARD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.HOUR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTERVAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ISOLATION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEVEL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LOCAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUTE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MULTIPLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PLANS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PLUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PREPARE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RESET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_interval_field;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_references;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_session_local_option;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_set_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_set_statement_value;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_signediconst;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_zone_value;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCES;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SHOW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TIME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRANSACTION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNLISTEN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ZONE;

import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.SessionStatement.Deallocate;
import io.kindb.sql.ast.SessionStatement.Discard;
import io.kindb.sql.ast.SessionStatement.ResetParameter;
import io.kindb.sql.ast.SessionStatement.SetConstraints;
import io.kindb.sql.ast.SessionStatement.SetParameter;
import io.kindb.sql.ast.SessionStatement.SetTransaction;
import io.kindb.sql.ast.SessionStatement.ShowParameter;
import java.util.List;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Converts SET, RESET, SHOW, DISCARD and DEALLOCATE. */
final class SessionConverter {
  private SessionConverter() {}

  static SessionStatement convertSet(SyntaxNode node) {
    node.requireTokens(SET);
    return node.readRule(RULE_set_action, SessionConverter::convertSetAction);
  }

  static SessionStatement convertShow(SyntaxNode node) {
    node.requireTokens(SHOW);
    return new ShowParameter(node.acceptTokens(ALL) ? null : readParameterName(node));
  }

  static SessionStatement readReset(SyntaxNode node) {
    node.requireTokens(RESET);
    return new ResetParameter(node.acceptTokens(ALL) ? null : readParameterName(node));
  }

  static SessionStatement readDiscard(SyntaxNode node) {
    node.requireTokens(DISCARD);
    return new Discard(
        switch (node.readToken().getType()) {
          case ALL -> Discard.Target.ALL;
          case PLANS -> Discard.Target.PLANS;
          case SEQUENCES -> Discard.Target.SEQUENCES;
          default -> Discard.Target.TEMP;
        });
  }

  static SessionStatement readDeallocate(SyntaxNode node) {
    node.requireTokens(DEALLOCATE);
    node.acceptTokens(PREPARE);
    return new Deallocate(node.acceptTokens(ALL) ? null : node.readText());
  }

  /** Converts the value of a parameter or option: a word, a string or a signed number. */
  static String convertSettingValue(SyntaxNode node) {
    String sign = node.acceptTokens(MINUS) ? "-" : "";
    node.acceptTokens(PLUS);
    if (node.peekRule() == RULE_signediconst) {
      return node.readNextRule(SessionConverter::convertSettingValue);
    }
    boolean isInteger = node.getNextToken().getType() == SQLParser.Integer;
    String text = sign + node.readText();
    // An unquoted integer is decimal, whereas a setting reads a leading zero as octal.
    return isInteger ? text.replaceFirst("^(-?)0+(?=\\d)", "$1") : text;
  }

  private static SessionStatement convertSetAction(SyntaxNode node) {
    if (node.acceptTokens(CONSTRAINTS)) {
      List<QualifiedName> names =
          node.acceptTokens(ALL)
              ? List.of()
              : node.readRule(RULE_names_references, NameConverter::readQualifiedNames);
      return new SetConstraints(
          names.stream().map(QualifiedName::name).toList(), node.readToken().getType() == DEFERRED);
    }
    boolean sessionDefault = node.acceptTokens(SESSION, CHARACTERISTICS, AS);
    if (node.acceptTokens(TRANSACTION, SQLParser.SNAPSHOT)) {
      return new SessionStatement.SetSnapshot(node.readText());
    }
    if (node.acceptTokens(TRANSACTION)) {
      return new SetTransaction(TransactionConverter.readModes(node), sessionDefault);
    }
    node.acceptTokens(SESSION);
    boolean local = node.acceptTokens(LOCAL);
    return node.readRule(
        RULE_session_local_option,
        option -> new SetParameter(readParameterName(option), readParameterValues(option), local));
  }

  private static String readParameterName(SyntaxNode node) {
    if (node.acceptTokens(TIME, ZONE)) {
      return "timezone";
    }
    if (node.acceptTokens(SESSION, AUTHORIZATION)) {
      return "session_authorization";
    }
    if (node.acceptTokens(TRANSACTION, ISOLATION, LEVEL)) {
      return "transaction_isolation";
    }
    return Identifiers.foldCase(String.join(".", NameConverter.convertNameParts(node)));
  }

  private static List<String> readParameterValues(SyntaxNode node) {
    node.acceptAnyToken(TO, EQUAL);
    int firstToken = node.getNextToken().getType();
    if (firstToken == DEFAULT || (node.peekRule() == RULE_zone_value && firstToken == LOCAL)) {
      node.readToken();
      return List.of();
    }
    return switch (node.peekRule()) {
      case RULE_set_statement_value ->
          node.readNextRule(
              list -> list.readRules(RULE_vex, SessionConverter::convertSettingValue));
      case RULE_zone_value -> List.of(node.readNextRule(SessionConverter::convertTimeZone));
      default -> List.of(node.readText());
    };
  }

  private static String convertTimeZone(SyntaxNode node) {
    if (!node.acceptTokens(INTERVAL)) {
      return node.readNextRule(SessionConverter::convertSettingValue);
    }
    String offset = node.readText();
    node.readOptionalRule(
        RULE_interval_field,
        fields -> {
          // The fields truncate the interval, so they are accepted where they change nothing.
          fields.requireTokens(HOUR);
          if (!offset.matches(
              fields.acceptTokens(TO, MINUTE) ? "[+-]?\\d+:\\d+(:00)?" : "[+-]?\\d+:00")) {
            throw fields.createUnsupportedError("this time zone interval with fields");
          }
          return fields;
        });
    return "INTERVAL " + SqlFormatter.quoteString(offset);
  }

  static SessionStatement readUnlisten(SyntaxNode node) {
    node.requireTokens(UNLISTEN);
    if (!node.acceptTokens(MULTIPLY)) {
      node.readText();
    }
    return new SessionStatement.Unlisten();
  }
}
