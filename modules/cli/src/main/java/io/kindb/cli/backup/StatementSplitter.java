package io.kindb.cli.backup;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the semicolons outside quotes and comments, in SQL that arrives a line at a time. */
final class StatementSplitter {
  /** Outside quotes and comments. A word is one token, since it may contain E or a dollar sign. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?sx) (?<quote> [eE]?' | " | \\$ (?!\\d) [\\w\\P{ASCII}]*+ \\$ )
          | (?<space> \\s++ | --.*+ ) | /\\* | [\\w$\\P{ASCII}]++ | .
          """);

  private final StringBuilder statement = new StringBuilder();
  private final Matcher token = TOKEN.matcher("");
  private String line = "";
  private int position;
  private @Nullable String closingQuote;
  private boolean hasBackslashEscapes;
  private int commentDepth;

  /** Supplies the next line, once {@link #findStatement} has returned null. */
  void setLine(String text) {
    line = text + "\n";
    position = 0;
    token.reset(line);
  }

  /** Returns whether a statement or a comment has started and not ended. */
  boolean hasUnfinishedText() {
    return !statement.isEmpty() || commentDepth > 0;
  }

  /**
   * Returns the next statement, without leading comments and its semicolon, or null at the end of
   * the line.
   */
  @Nullable String findStatement() {
    while (position < line.length()) {
      int start = position;
      boolean startsStatement = false;
      if (commentDepth > 0) {
        scanComment();
      } else if (closingQuote != null) {
        scanQuotedText(closingQuote);
      } else if (!acceptText(";")) {
        startsStatement = scanToken();
      } else if (!statement.isEmpty()) {
        String sql = statement.toString().stripTrailing();
        statement.setLength(0);
        return sql;
      }
      if (startsStatement || !statement.isEmpty()) {
        statement.append(line, start, position);
      }
    }
    return null;
  }

  /** Returns false for white space or a comment. */
  private boolean scanToken() {
    position = token.region(position, line.length()).lookingAt() ? token.end() : line.length();
    String quote = token.group("quote");
    if (quote != null) {
      hasBackslashEscapes = quote.equalsIgnoreCase("e'");
      closingQuote = hasBackslashEscapes ? "'" : quote;
    } else if (line.startsWith("/*", token.start())) {
      commentDepth = 1;
    }
    return commentDepth == 0 && token.start("space") < 0;
  }

  private void scanComment() {
    if (acceptText("/*")) {
      commentDepth++;
    } else if (acceptText("*/")) {
      commentDepth--;
    } else {
      position++;
    }
  }

  private void scanQuotedText(String quote) {
    if (hasBackslashEscapes && (line.charAt(position) == '\\' || line.startsWith("''", position))) {
      position += 2;
    } else if (acceptText(quote)) {
      closingQuote = null;
    } else {
      position++;
    }
  }

  private boolean acceptText(String text) {
    boolean present = line.startsWith(text, position);
    position += present ? text.length() : 0;
    return present;
  }
}
