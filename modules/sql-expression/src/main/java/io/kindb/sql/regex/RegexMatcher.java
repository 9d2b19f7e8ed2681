package io.kindb.sql.regex;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a pattern's matches in one text. A match starts as early as possible, and is the longest or
 * the shortest there, by the preference of the whole pattern. Its groups then divide that text, and
 * earlier ones choose first. Positions are indexes of the string, and never split a surrogate pair.
 */
public final class RegexMatcher {
  private final Fragment root;
  private final String text;
  private final AutomatonScan scan;
  private final int[] groupStarts;
  private final int[] groupEnds;
  private boolean groupsAssigned;

  RegexMatcher(Regex regex, String text, LongConsumer stepListener) {
    this.text = text;
    root = regex.root;
    scan = new AutomatonScan(regex, text, stepListener);
    groupStarts = new int[regex.groupCount + 1];
    groupEnds = new int[regex.groupCount + 1];
    groupStarts[0] = -1;
  }

  public boolean containsMatch() {
    return scanToFirstMatchEnd(0);
  }

  /** Finds the first match, or the one after the previous. Returns false if there is none. */
  public boolean findNextMatch() {
    int position = groupEnds[0];
    if (groupStarts[0] == position) {
      if (position == text.length()) {
        return false;
      }
      position = text.offsetByCodePoints(position, 1);
    }
    if (!scanToFirstMatchEnd(position)) {
      return false;
    }
    do {
      int origin = scan.findOrigin(root.exitState());
      if (origin >= 0) {
        groupStarts[0] = origin;
        groupEnds[0] = scan.getPosition();
        scan.limitOrigins(root.prefersShortest() ? origin - 1 : origin);
      }
    } while (scan.consumeCharacter(text.length()));
    groupsAssigned = false;
    return true;
  }

  public int getStart() {
    return groupStarts[0];
  }

  public int getEnd() {
    return groupEnds[0];
  }

  public int getGroupCount() {
    return groupStarts.length - 1;
  }

  /** Returns a group's text, or null if it took no part in the match. Group 0 is the match. */
  public @Nullable String findGroup(int number) {
    if (number > 0 && !groupsAssigned) {
      Arrays.fill(groupStarts, 1, groupStarts.length, -1);
      assignGroups(root, getStart(), getEnd());
      groupsAssigned = true;
    }
    return groupStarts[number] < 0 ? null : text.substring(groupStarts[number], groupEnds[number]);
  }

  private boolean scanToFirstMatchEnd(int position) {
    scan.startScan(root, /* forward= */ true, position);
    while (scan.findOrigin(root.exitState()) < 0) {
      if (!scan.consumeCharacter(text.length())) {
        return false;
      }
      scan.startPath();
    }
    return true;
  }

  /** {@code fragment} is known to match the text from {@code start} to {@code end}. */
  private void assignGroups(Fragment fragment, int start, int end) {
    if (!fragment.traits().hasGroup()) {
      return;
    }
    switch (fragment.structure()) {
      case Fragment.Opaque _ -> {}
      case Fragment.Capture(int groupNumber, Fragment body) -> {
        groupStarts[groupNumber] = start;
        groupEnds[groupNumber] = end;
        assignGroups(body, start, end);
      }
      case Fragment.Choice(List<Fragment> branches) ->
          assignGroups(
              branches.stream()
                  .filter(branch -> matchesRange(branch, start, end))
                  .findFirst()
                  .orElseThrow(),
              start,
              end);
      case Fragment.Concatenation(List<Fragment> parts) -> {
        int partStart = start;
        for (Fragment part : parts.subList(0, parts.size() - 1)) {
          IntPredicate remainderStarts =
              findRemainderStarts(fragment, part.exitState(), partStart, end);
          int partEnd = getPreferredEnd(part, partStart, end, remainderStarts);
          assignGroups(part, partStart, partEnd);
          partStart = partEnd;
        }
        assignGroups(parts.getLast(), partStart, end);
      }
      case Fragment.Iteration iteration -> {
        Fragment body = iteration.body();
        if (start < end) {
          assignGroups(body, findLastRepetition(fragment, iteration, start, end), end);
        } else if (!body.prefersShortest() && matchesRange(body, start, end)) {
          assignGroups(body, start, end);
        }
      }
    }
  }

  /** Divides a range that is not empty into such repetitions, and returns the last one's start. */
  private int findLastRepetition(
      Fragment fragment, Fragment.Iteration iteration, int start, int end) {
    var states = iteration.continuationStates().iterator();
    IntPredicate remainderStarts = findRemainderStarts(fragment, states.next(), start, end);
    int position = start;
    while (true) {
      int repetitionStart = position;
      position =
          getPreferredEnd(
              iteration.body(),
              repetitionStart,
              end,
              remainderStarts.and(candidate -> candidate > repetitionStart));
      if (position == end) {
        return repetitionStart;
      }
      if (states.hasNext()) {
        remainderStarts = findRemainderStarts(fragment, states.next(), position, end);
      }
    }
  }

  /**
   * Returns the positions from which a path in {@code state} leaves the fragment at {@code end}.
   */
  private IntPredicate findRemainderStarts(Fragment fragment, int state, int start, int end) {
    var distances = new BitSet();
    scan.startScan(fragment, /* forward= */ false, end);
    do {
      if (scan.findOrigin(state) >= 0) {
        distances.set(end - scan.getPosition());
      }
    } while (scan.consumeCharacter(start));
    return position -> distances.get(end - position);
  }

  private boolean matchesRange(Fragment fragment, int start, int end) {
    return findPreferredEnd(fragment, start, end, position -> position == end) >= 0;
  }

  private int getPreferredEnd(Fragment fragment, int start, int maxEnd, IntPredicate allowedEnds) {
    int end = findPreferredEnd(fragment, start, maxEnd, allowedEnds);
    if (end < 0) {
      // Not an invariant of the node: a defect here must end only its statement.
      throw new IllegalStateException(
          "a part of a match has no end in [start=%d, maxEnd=%d]".formatted(start, maxEnd));
    }
    return end;
  }

  /** Returns -1 if no match from {@code start} ends at one of {@code allowedEnds}. */
  private int findPreferredEnd(Fragment fragment, int start, int maxEnd, IntPredicate allowedEnds) {
    int end = -1;
    scan.startScan(fragment, /* forward= */ true, start);
    do {
      if (scan.findOrigin(fragment.exitState()) >= 0 && allowedEnds.test(scan.getPosition())) {
        end = scan.getPosition();
      }
    } while ((end < 0 || !fragment.prefersShortest()) && scan.consumeCharacter(maxEnd));
    return end;
  }
}
