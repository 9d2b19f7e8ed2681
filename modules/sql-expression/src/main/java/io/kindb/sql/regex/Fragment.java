package io.kindb.sql.regex;

import io.kindb.sql.regex.RegexNode.Preference;
import java.util.List;

/**
 * The part of an automaton that matches one subexpression.
 *
 * <p>Invariant: all edges that leave {@code entryState} or reach {@code exitState} belong to the
 * fragment, and none of its edges reaches {@code entryState} or leaves {@code exitState}.
 */
record Fragment(int entryState, int exitState, Traits traits, Structure structure) {
  /**
   * @param preference that of the first part that has one
   * @param mixed whether the parts have different preferences
   */
  record Traits(Preference preference, boolean mixed, boolean hasGroup) {
    static final Traits NONE = new Traits(Preference.NONE);

    Traits(Preference preference) {
      this(preference, false, false);
    }

    Traits appendTraits(Traits next) {
      boolean conflicts =
          preference != Preference.NONE
              && next.preference != Preference.NONE
              && preference != next.preference;
      return new Traits(
          preference == Preference.NONE ? next.preference : preference,
          mixed || next.mixed || conflicts,
          hasGroup || next.hasGroup);
    }
  }

  /** How the text that the fragment matched is divided among its groups. */
  sealed interface Structure {}

  /** The text is not divided. */
  record Opaque() implements Structure {}

  record Capture(int groupNumber, Fragment body) implements Structure {}

  /** Each part in turn takes the text that it prefers. */
  record Concatenation(List<Fragment> parts) implements Structure {}

  /** The first branch that matches takes the text. */
  record Choice(List<Fragment> branches) implements Structure {}

  /**
   * Zero or more repetitions, of which the last sets the groups. {@code continuationStates} holds
   * the state after each repetition, and its last element also that after any further one.
   */
  record Iteration(Fragment body, List<Integer> continuationStates) implements Structure {}

  boolean prefersShortest() {
    return traits.preference == Preference.SHORTEST;
  }
}
