package io.kindb.sql.regex;

import io.kindb.sql.regex.Regex.Edge;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows all paths through one fragment at once, a character at a time, forwards or backwards.
 * Each state keeps the origin, a text position, of the earliest path that reached it.
 */
final class AutomatonScan {
  /** A sparse set in insertion order, which is cleared in constant time. */
  private static final class StateSet {
    final int[] states;
    final int[] origins;
    final int[] indexesByState;
    int size;

    StateSet(int stateCount) {
      states = new int[stateCount];
      origins = new int[stateCount];
      indexesByState = new int[stateCount];
    }

    int findOrigin(int state) {
      int index = indexesByState[state];
      return index < size && states[index] == state ? origins[index] : -1;
    }

    boolean addState(int state, int origin) {
      if (findOrigin(state) >= 0) {
        return false;
      }
      states[size] = state;
      origins[size] = origin;
      indexesByState[state] = size++;
      return true;
    }
  }

  private final Regex regex;
  private final String text;
  private final LongConsumer stepListener;
  private final IntArrayList pendingStates = new IntArrayList();
  private StateSet current;
  private StateSet previous;
  private Fragment fragment;
  private boolean forward;
  private int position;

  AutomatonScan(Regex regex, String text, LongConsumer stepListener) {
    this.regex = regex;
    this.text = text;
    this.stepListener = stepListener;
    stepListener.accept(regex.getSize());
    current = new StateSet(regex.forwardEdges.size());
    previous = new StateSet(regex.forwardEdges.size());
    fragment = regex.root;
  }

  /** Discards all paths, and starts one at {@code position}. */
  void startScan(Fragment fragment, boolean forward, int position) {
    this.fragment = fragment;
    this.forward = forward;
    this.position = position;
    current.size = 0;
    startPath();
    stepListener.accept(current.size);
  }

  /** Adds a path whose origin is the current position. */
  void startPath() {
    addClosure(forward ? fragment.entryState() : fragment.exitState(), position);
  }

  int getPosition() {
    return position;
  }

  /** Returns the earliest origin of a path that is in {@code state}, or -1 if there is none. */
  int findOrigin(int state) {
    return current.findOrigin(state);
  }

  /** Ends the paths of a forward scan whose origin exceeds {@code maxOrigin}. */
  void limitOrigins(int maxOrigin) {
    while (current.size > 0 && current.origins[current.size - 1] > maxOrigin) {
      current.size--;
    }
  }

  /** Returns false, and consumes nothing, at {@code endPosition} or if no path is left. */
  boolean consumeCharacter(int endPosition) {
    if (position == endPosition || current.size == 0) {
      return false;
    }
    int codePoint = forward ? text.codePointAt(position) : text.codePointBefore(position);
    position += forward ? Character.charCount(codePoint) : -Character.charCount(codePoint);
    StateSet sources = current;
    current = previous;
    previous = sources;
    current.size = 0;
    for (int index = 0; index < sources.size; index++) {
      if (sources.states[index] == getFinalState()) {
        continue;
      }
      for (Edge edge = getEdges().get(sources.states[index]); edge != null; edge = edge.next()) {
        if (edge.label() instanceof CodePointSet set && set.containsCodePoint(codePoint)) {
          addClosure(edge.targetState(), sources.origins[index]);
        }
      }
    }
    stepListener.accept(Math.max(sources.size, current.size));
    return true;
  }

  /** Adds {@code firstState} and the fragment's states that it reaches without a character. */
  private void addClosure(int firstState, int origin) {
    pendingStates.push(firstState);
    while (!pendingStates.isEmpty()) {
      int state = pendingStates.popInt();
      if (!current.addState(state, origin) || state == getFinalState()) {
        continue;
      }
      for (Edge edge = getEdges().get(state); edge != null; edge = edge.next()) {
        if (edge.label() == null
            || (edge.label() instanceof RegexNode.Constraint constraint
                && constraint.holdsAt(text, position))) {
          pendingStates.push(edge.targetState());
        }
      }
    }
  }

  /** No path continues from this state, whose edges belong to other fragments. */
  private int getFinalState() {
    return forward ? fragment.exitState() : fragment.entryState();
  }

  private List<@Nullable Edge> getEdges() {
    return forward ? regex.forwardEdges : regex.backwardEdges;
  }
}
