package io.kindb.sql.regex;

import static io.kindb.sql.regex.RegexNode.QuantifiedAtom.UNBOUNDED;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.regex.RegexNode.Alternation;
import io.kindb.sql.regex.RegexNode.Constraint;
import io.kindb.sql.regex.RegexNode.Group;
import io.kindb.sql.regex.RegexNode.Preference;
import io.kindb.sql.regex.RegexNode.QuantifiedAtom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions. Throws 2201B, or 0A000. */
final class RegexParser {
  private static final int MAX_PATTERN_LENGTH = 1000;
  private static final int MAX_NESTING_DEPTH = 100;
  private static final int MAX_REPETITION_COUNT = 1000;

  private final String pattern;
  private boolean ignoresCase;
  private int position;
  private int depth;
  private int groupCount;

  RegexParser(String pattern, boolean ignoresCase) {
    this.pattern = pattern;
    this.ignoresCase = ignoresCase;
  }

  static SqlException createComplexityError() {
    return createError("regular expression is too complex");
  }

  Alternation parsePattern() {
    if (pattern.codePointCount(0, pattern.length()) > MAX_PATTERN_LENGTH) {
      throw createComplexityError();
    }
    if (pattern.startsWith("***")) {
      throw createUnsupportedError("a director");
    }
    readOptions();
    Alternation alternation = readAlternation();
    if (position < pattern.length()) {
      throw createError("parentheses () not balanced");
    }
    return alternation;
  }

  int getGroupCount() {
    return groupCount;
  }

  private void readOptions() {
    if (!acceptText("(?")) {
      return;
    }
    while (isAtAnyOf("is")) {
      position++;
    }
    if (position > 2 && acceptText(")")) {
      ignoresCase |= pattern.indexOf('i', 0, position) >= 0;
    } else {
      position = 0;
    }
  }

  private Alternation readAlternation() {
    var branches = new ArrayList<List<QuantifiedAtom>>();
    do {
      var atoms = new ArrayList<QuantifiedAtom>();
      while (position < pattern.length() && !isAtAnyOf("|)")) {
        atoms.add(readQuantifier(readAtom()));
      }
      branches.add(atoms);
    } while (acceptText("|"));
    return new Alternation(branches);
  }

  private RegexNode readAtom() {
    if (isAtQuantifier()) {
      throw createError("quantifier operand invalid");
    }
    if (acceptText("^") || acceptText("\\A")) {
      return Constraint.TEXT_START;
    } else if (acceptText("$") || acceptText("\\z")) {
      return Constraint.TEXT_END;
    } else if (acceptText("\\y")) {
      return Constraint.WORD_BOUNDARY;
    } else if (acceptText("\\Y")) {
      return Constraint.NO_WORD_BOUNDARY;
    } else if (acceptText(".")) {
      return CodePointSet.ALL;
    } else if (acceptText("(")) {
      return readGroup();
    } else if (acceptText("[")) {
      return readBracketExpression();
    }
    CodePointSet set = readClassEscape();
    if (set != null) {
      return set;
    }
    int codePoint = readCodePoint();
    return new CodePointSet.Builder().addRange(codePoint, codePoint, ignoresCase).buildSet();
  }

  private RegexNode readGroup() {
    int number = acceptText("?:") ? 0 : ++groupCount;
    if (number > 0 && isAtAnyOf("?")) {
      throw createUnsupportedError("a lookaround constraint, a comment or this embedded option");
    }
    if (++depth > MAX_NESTING_DEPTH) {
      throw createComplexityError();
    }
    Alternation body = readAlternation();
    depth--;
    if (!acceptText(")")) {
      throw createError("parentheses () not balanced");
    }
    return number > 0 ? new Group(number, body) : body;
  }

  private boolean isAtQuantifier() {
    return isAtAnyOf("*+?") || (isAtAnyOf("{") && getDigitAt(position + 1, 10) >= 0);
  }

  private QuantifiedAtom readQuantifier(RegexNode atom) {
    if (atom instanceof Constraint || !isAtQuantifier()) {
      return new QuantifiedAtom(atom, 1, 1, Preference.NONE);
    }
    char symbol = pattern.charAt(position++);
    if (symbol != '{') {
      return new QuantifiedAtom(
          atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : UNBOUNDED, readPreference());
    }
    int minCount = readRepetitionCount(0);
    boolean isRange = acceptText(",");
    int maxCount = minCount;
    if (isRange) {
      maxCount = getDigitAt(position, 10) < 0 ? UNBOUNDED : readRepetitionCount(minCount);
    }
    if (!acceptText("}")) {
      throw createError("braces {} not balanced");
    }
    Preference preference = readPreference();
    return new QuantifiedAtom(atom, minCount, maxCount, isRange ? preference : Preference.NONE);
  }

  private Preference readPreference() {
    return acceptText("?") ? Preference.SHORTEST : Preference.LONGEST;
  }

  private int readRepetitionCount(int minCount) {
    int count = readNumber(10, MAX_PATTERN_LENGTH, MAX_REPETITION_COUNT);
    if (count < minCount) {
      throw createError("invalid repetition count(s)");
    }
    return count;
  }

  private CodePointSet readBracketExpression() {
    boolean negated = acceptText("^");
    var builder = new CodePointSet.Builder();
    do {
      CodePointSet set = readClass();
      if (set == null) {
        readRange(builder);
      } else {
        builder.addSet(set);
      }
    } while (!acceptText("]"));
    return negated ? builder.buildSet().createComplement() : builder.buildSet();
  }

  private void readRange(CodePointSet.Builder builder) {
    int first = readCodePoint();
    int last = first;
    if (!pattern.startsWith("-]", position) && acceptText("-")) {
      last = readClass() == null ? readCodePoint() : -1;
    }
    if (last < first) {
      throw createError("invalid character range");
    }
    builder.addRange(first, last, ignoresCase);
  }

  /** Reads a class inside brackets. Returns null if a single character follows. */
  private @Nullable CodePointSet readClass() {
    if (acceptText("[.") || acceptText("[=") || acceptText("[:<") || acceptText("[:>")) {
      throw createUnsupportedError("a collating element, an equivalence class or this constraint");
    }
    boolean isNamed = acceptText("[:");
    int end = pattern.indexOf(isNamed ? ":]" : "]", position);
    if (end < 0) {
      throw createError("brackets [] not balanced");
    }
    if (!isNamed) {
      return readClassEscape();
    }
    CodePointSet set = CodePointSet.findClass(pattern.substring(position, end), ignoresCase);
    if (set == null) {
      throw createError("invalid character class");
    }
    position = end + 2;
    return set;
  }

  private @Nullable CodePointSet readClassEscape() {
    if (!isAtAnyOf("\\") || position + 1 == pattern.length()) {
      return null;
    }
    char letter = pattern.charAt(position + 1);
    if (acceptText("\\p") || acceptText("\\P")) {
      return readUnicodeClass(letter == 'P');
    }
    CodePointSet set =
        switch (letter) {
          case 'd', 'D' -> CodePointSet.DIGIT;
          case 's', 'S' -> CodePointSet.SPACE;
          case 'w', 'W' -> CodePointSet.WORD;
          default -> null;
        };
    if (set == null) {
      return null;
    }
    position += 2;
    return Character.isUpperCase(letter) ? set.createComplement() : set;
  }

  /** Reads {@code L}, <code>{Name}</code> or <code>{^Name}</code>. */
  private CodePointSet readUnicodeClass(boolean negated) {
    boolean hasBraces = acceptText("{");
    boolean hasCaret = hasBraces && acceptText("^");
    int end = hasBraces ? pattern.indexOf('}', position) : Math.min(position + 1, pattern.length());
    CodePointSet set =
        end < 0 ? null : UnicodeClasses.findClass(pattern.substring(position, end), ignoresCase);
    if (set == null) {
      throw createError("invalid escape \\ sequence");
    }
    position = hasBraces ? end + 1 : end;
    return negated == hasCaret ? set : set.createComplement();
  }

  /** Reads a character, or an escape that stands for one. */
  private int readCodePoint() {
    boolean escaped = acceptText("\\");
    int codePoint = position < pattern.length() ? pattern.codePointAt(position) : -1;
    position += Character.charCount(codePoint);
    if (escaped && codePoint != '_' && CodePointSet.WORD.containsCodePoint(codePoint)) {
      codePoint = readEscape((char) codePoint);
    }
    if (codePoint < 0) {
      throw createError("invalid escape \\ sequence");
    }
    return codePoint;
  }

  /** Reads what follows a backslash and {@code letter}. Returns -1 if that is no escape. */
  private int readEscape(char letter) {
    if ("123456789bBcemMuUZ".indexOf(letter) >= 0) {
      throw createUnsupportedError("the back reference or escape \\" + letter);
    }
    return switch (letter) {
      case 'a' -> '\7';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> '\13';
      case 'x' -> {
        boolean hasBraces = acceptText("{");
        int codePoint = readNumber(16, MAX_PATTERN_LENGTH, Character.MAX_CODE_POINT);
        yield !hasBraces || acceptText("}") ? codePoint : -1;
      }
      case '0' -> Math.max(0, readNumber(8, 2, Character.MAX_CODE_POINT));
      default -> -1;
    };
  }

  /** Returns -1 if there is no digit, or the number exceeds {@code maxValue}. */
  private int readNumber(int radix, int maxDigitCount, int maxValue) {
    int start = position;
    int value = 0;
    while (position - start < maxDigitCount
        && value <= maxValue
        && getDigitAt(position, radix) >= 0) {
      value = value * radix + getDigitAt(position++, radix);
    }
    return position == start || value > maxValue ? -1 : value;
  }

  private int getDigitAt(int index, int radix) {
    return index < pattern.length() && pattern.charAt(index) <= Byte.MAX_VALUE
        ? Character.digit(pattern.charAt(index), radix)
        : -1;
  }

  private boolean isAtAnyOf(String characters) {
    return position < pattern.length() && characters.indexOf(pattern.charAt(position)) >= 0;
  }

  private boolean acceptText(String text) {
    boolean present = pattern.startsWith(text, position);
    if (present) {
      position += text.length();
    }
    return present;
  }

  private static SqlException createError(String description) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + description);
  }

  private static SqlException createUnsupportedError(String feature) {
    return SqlException.createUnsupported(feature + " in a regular expression");
  }
}
