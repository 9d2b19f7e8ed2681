package io.kindb.sql.parser;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * What the tokens of a function's body or a trigger's condition show, without parsing it. A flag
 * may be true needlessly.
 *
 * @param readsTables whether it may have a FROM clause
 * @param hasEffects whether it may write or lock rows, take an advisory lock, or run dynamic SQL
 * @param isDynamic whether it may run dynamic SQL
 * @param usesSessionState whether it may change a setting, or use a sequence
 * @param calledNames the names that precede a parenthesis
 * @param words includes all its names
 */
public record RoutineText(
    boolean readsTables,
    boolean hasEffects,
    boolean isDynamic,
    boolean usesSessionState,
    SortedSet<String> calledNames,
    SortedSet<String> words) {
  private static final Set<String> SESSION_WORDS =
      Set.of("set", "set_config", "nextval", "currval", "lastval", "setval");
  private static final Set<String> EFFECT_WORDS =
      Set.of("insert", "update", "delete", "share", "execute");

  /** FROM separates the arguments of these functions. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of("extract", "substring", "trim", "overlay");

  /** Matches the tokens that are no name. A name needs no letter. */
  private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}&&[^_]]*");

  private static final Pattern TIMESTAMP_ASSIGNMENT =
      Pattern.compile(
          "new \\. (\\S+) :?= (?:current_timestamp|(?:now|(?:clock|statement|transaction)_timestamp) \\( \\)) ; ");

  private static final Pattern TIMESTAMP_BODY =
      Pattern.compile(
          "begin (?:%s){1,16}return new ; end (?:; )?".formatted(TIMESTAMP_ASSIGNMENT.pattern()));

  public static RoutineText scanText(String text) {
    boolean readsTables = false;
    boolean hasEffects = false;
    var calledNames = new TreeSet<String>();
    var words = new TreeSet<String>();
    var openCalls = new ArrayDeque<>(List.of(""));
    String previous = "";
    for (SqlToken token : ClauseReader.scanTokens(text)) {
      String word = token.getType() == SQLParser.StringConstant ? "" : token.getText();
      if (token.getType() == SQLParser.LEFT_PAREN) {
        openCalls.push(previous);
        calledNames.add(previous);
      } else if (token.getType() == SQLParser.RIGHT_PAREN && openCalls.size() > 1) {
        openCalls.pop();
      }
      readsTables |=
          word.equals("table")
              || (word.equals("from")
                  && !previous.equals("distinct")
                  && !KEYWORD_FUNCTIONS.contains(openCalls.getFirst()));
      hasEffects |= EFFECT_WORDS.contains(word) || word.contains("advisory");
      words.add(word);
      previous = word;
    }
    calledNames.removeIf(name -> PUNCTUATION.matcher(name).matches());
    return new RoutineText(
        readsTables,
        hasEffects,
        words.contains("execute"),
        SESSION_WORDS.stream().anyMatch(words::contains),
        calledNames,
        words);
  }

  /**
   * Returns the columns to which {@code body} assigns the current time, if it does nothing else.
   */
  public static List<String> listTimestampColumns(String body) {
    String outline = formatOutline(body);
    return TIMESTAMP_BODY.matcher(outline).matches()
        ? TIMESTAMP_ASSIGNMENT.matcher(outline).results().map(match -> match.group(1)).toList()
        : List.of();
  }

  /**
   * Returns whether a trigger's {@code condition} is true for every update that changes its row.
   */
  public static boolean holdsForEveryChange(String condition) {
    return formatOutline(condition)
        .replaceAll("[()] |\\. \\* ", "")
        .matches("old is distinct from new |new is distinct from old ");
  }

  /** Returns the tokens, each followed by a space. Strings and unusual names become {@code ? ?}. */
  private static String formatOutline(String text) {
    List<SqlToken> tokens = ClauseReader.scanTokens(text);
    return tokens.subList(0, tokens.size() - 1).stream()
        .map(
            token ->
                token.getType() == SQLParser.StringConstant || !token.getText().matches("\\S+")
                    ? "? ? "
                    : token.getText() + " ")
        .collect(Collectors.joining());
  }
}
