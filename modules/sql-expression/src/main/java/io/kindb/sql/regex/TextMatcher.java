package io.kindb.sql.regex;

import org.jspecify.annotations.Nullable;

/** The successive matches of one pattern in one text. */
public interface TextMatcher {
  boolean containsMatch();

  /** Finds the first match, or the one after the previous. Returns false if there is none. */
  boolean findNextMatch();

  int getStart();

  int getEnd();

  int getGroupCount();

  /** Returns a group's text, or null if it took no part in the match. Group 0 is the match. */
  @Nullable String findGroup(int number);
}
