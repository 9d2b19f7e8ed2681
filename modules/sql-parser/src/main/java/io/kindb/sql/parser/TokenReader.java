package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * Reads the tokens of a statement that the grammar has accepted, but for most of whose parts it has
 * no rules.
 */
abstract class TokenReader {
  final List<SqlToken> tokens;
  int tokenIndex;
  private final String subject;

  /** {@code subject} names the statement's kind of objects in errors. */
  TokenReader(List<SqlToken> tokens, String subject) {
    this.tokens = tokens.stream().filter(token -> token.getType() != Token.EOF).toList();
    this.subject = subject;
  }

  final List<String> readNames() {
    var names = new ArrayList<String>();
    do {
      names.add(readName());
    } while (acceptWord(","));
    return List.copyOf(names);
  }

  final String readName() {
    if (!hasNext() || isWord("current_user", "current_role", "session_user", "all")) {
      throw createUnsupportedError();
    }
    return tokens.get(tokenIndex++).getText();
  }

  final boolean acceptWord(String... words) {
    boolean present = isWord(words);
    tokenIndex += present ? 1 : 0;
    return present;
  }

  final boolean isWord(String... words) {
    if (!hasNext()) {
      return false;
    }
    SqlToken token = tokens.get(tokenIndex);
    return token.getType() != SQLParser.QuotedIdentifier
        && token.getType() != SQLParser.StringConstant
        && List.of(words).contains(token.getText());
  }

  final boolean hasNext() {
    return tokenIndex < tokens.size() && tokens.get(tokenIndex).getType() != SQLParser.SEMI_COLON;
  }

  final SqlException createUnsupportedError() {
    SqlToken token = tokens.get(Math.min(tokenIndex, tokens.size() - 1));
    String word = LiteralMasker.maskLiterals(token.getSourceText(token)).toUpperCase(Locale.ROOT);
    return token.addPosition(
        SqlException.createUnsupported(word + " in a statement on " + subject));
  }
}
