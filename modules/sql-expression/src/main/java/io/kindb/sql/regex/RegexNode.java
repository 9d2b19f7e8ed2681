package io.kindb.sql.regex;

import java.util.List;

/** A parsed regular expression. */
sealed interface RegexNode {
  /** What an edge of the automaton requires of the text. */
  sealed interface Label extends RegexNode permits CodePointSet, Constraint {}

  /** Whether an expression takes the longest or the shortest text that lets the rest match. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /** A condition on a position, which consumes no character. */
  enum Constraint implements Label {
    TEXT_START,
    TEXT_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY;

    boolean holdsAt(String text, int position) {
      return switch (this) {
        case TEXT_START -> position == 0;
        case TEXT_END -> position == text.length();
        case WORD_BOUNDARY ->
            isWordCharacter(text, position - 1) != isWordCharacter(text, position);
        case NO_WORD_BOUNDARY -> !WORD_BOUNDARY.holdsAt(text, position);
      };
    }

    private static boolean isWordCharacter(String text, int index) {
      return index >= 0
          && index < text.length()
          && CodePointSet.WORD.containsCodePoint(text.charAt(index));
    }
  }

  /** One or more branches, each a sequence of quantified atoms. */
  record Alternation(List<List<QuantifiedAtom>> branches) implements RegexNode {}

  record Group(int number, Alternation body) implements RegexNode {}

  /** An atom without a quantifier has both counts 1. */
  record QuantifiedAtom(RegexNode atom, int minCount, int maxCount, Preference preference) {
    static final int UNBOUNDED = Integer.MAX_VALUE;
  }
}
