package io.kindb.sql.regex;

import static io.kindb.sql.regex.RegexNode.QuantifiedAtom.UNBOUNDED;

import io.kindb.sql.regex.Fragment.Traits;
import io.kindb.sql.regex.Regex.Edge;
import io.kindb.sql.regex.RegexNode.Label;
import io.kindb.sql.regex.RegexNode.Preference;
import io.kindb.sql.regex.RegexNode.QuantifiedAtom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds one pattern's automaton. Every atom adds a state, so their limit also bounds the time. */
final class RegexCompiler {
  private static final int MAX_STATE_COUNT = 50_000;
  private static final Traits GROUP_TRAITS = new Traits(Preference.NONE, false, true);
  private static final Fragment.Structure OPAQUE = new Fragment.Opaque();

  private final List<@Nullable Edge> forwardEdges = new ArrayList<>();
  private final List<@Nullable Edge> backwardEdges = new ArrayList<>();
  private final Set<CodePointSet> codePointSets = new HashSet<>();

  Regex compileTree(RegexNode tree, int groupCount) {
    Fragment root = compileNode(tree, addState());
    int rangeCount = codePointSets.stream().mapToInt(CodePointSet::getRangeCount).sum();
    return new Regex(
        root, groupCount, forwardEdges, backwardEdges, forwardEdges.size() + rangeCount);
  }

  private Fragment compileNode(RegexNode node, int entryState) {
    return switch (node) {
      case Label label -> {
        int exitState = addState();
        addEdge(entryState, exitState, label);
        yield new Fragment(entryState, exitState, Traits.NONE, OPAQUE);
      }
      case RegexNode.Group(int number, var alternation) -> {
        Fragment body = compileNode(alternation, entryState);
        Traits traits = body.traits().appendTraits(GROUP_TRAITS);
        yield new Fragment(
            entryState, body.exitState(), traits, new Fragment.Capture(number, body));
      }
      case RegexNode.Alternation(var branches) ->
          branches.size() == 1
              ? compileBranch(branches.getFirst(), entryState)
              : compileChoice(branches, entryState);
    };
  }

  private Fragment compileChoice(List<List<QuantifiedAtom>> branches, int entryState) {
    int exitState = addState();
    var traits = new Traits(Preference.LONGEST);
    var fragments = new ArrayList<Fragment>();
    for (List<QuantifiedAtom> branch : branches) {
      Fragment fragment = compileBranch(branch, addSuccessor(entryState));
      addEdge(fragment.exitState(), exitState, null);
      traits = traits.appendTraits(fragment.traits());
      fragments.add(fragment);
    }
    return new Fragment(entryState, exitState, traits, new Fragment.Choice(fragments));
  }

  /**
   * Adjacent atoms without groups and with one preference form one part, and take text together.
   */
  private Fragment compileBranch(List<QuantifiedAtom> atoms, int entryState) {
    var parts = new ArrayList<Fragment>();
    var run = new Fragment(entryState, addSuccessor(entryState), Traits.NONE, OPAQUE);
    for (var iterator = atoms.iterator(); iterator.hasNext(); ) {
      Fragment next = compileQuantifiedAtom(iterator.next(), run.exitState(), !iterator.hasNext());
      Traits traits = run.traits().appendTraits(next.traits());
      if (traits.mixed() || traits.hasGroup()) {
        parts.add(run);
        parts.add(next);
        run = new Fragment(next.exitState(), next.exitState(), Traits.NONE, OPAQUE);
      } else {
        run = new Fragment(run.entryState(), next.exitState(), traits, OPAQUE);
      }
    }
    parts.add(run);
    parts.removeIf(part -> part.entryState() == part.exitState());
    return concatenateParts(parts);
  }

  private Fragment compileQuantifiedAtom(
      QuantifiedAtom quantified, int entryState, boolean endsBranch) {
    RegexNode atom = quantified.atom();
    int minCount = quantified.minCount();
    int optionalCount =
        quantified.maxCount() == UNBOUNDED ? UNBOUNDED : quantified.maxCount() - minCount;
    var quantifierTraits = new Traits(quantified.preference());
    if (quantified.maxCount() == 0) {
      return new Fragment(entryState, addSuccessor(entryState), Traits.NONE, OPAQUE);
    }
    if (minCount == 0) {
      return compileIteration(atom, optionalCount, quantifierTraits, entryState);
    }
    // Only the last repetition sets the groups, so the others are one opaque part.
    int state = entryState;
    for (int count = 1; count < minCount; count++) {
      state = compileNode(atom, state).exitState();
    }
    if (optionalCount > 0) {
      state = compileIteration(atom, optionalCount, quantifierTraits, state).exitState();
    }
    Fragment last = compileNode(atom, state);
    if (endsBranch && state == entryState && last.traits().equals(GROUP_TRAITS)) {
      // PostgreSQL ignores {1,1} and {1,1}? on a final group that has no preference of its own.
      return last;
    }
    var prefixTraits = new Traits(quantifierTraits.appendTraits(last.traits()).preference());
    return concatenateParts(List.of(new Fragment(entryState, state, prefixTraits, OPAQUE), last));
  }

  /** Compiles zero to {@code maxCount} repetitions. {@code maxCount} is positive. */
  private Fragment compileIteration(
      RegexNode atom, int maxCount, Traits quantifierTraits, int entryState) {
    int exitState = addSuccessor(entryState);
    var continuationStates = new ArrayList<Integer>();
    int state = entryState;
    Fragment body;
    do {
      body = compileNode(atom, addSuccessor(state));
      state = body.exitState();
      addEdge(state, exitState, null);
      continuationStates.add(state);
    } while (maxCount != UNBOUNDED && continuationStates.size() < maxCount);
    if (maxCount == UNBOUNDED) {
      addEdge(state, body.entryState(), null);
    }
    return new Fragment(
        entryState,
        exitState,
        quantifierTraits.appendTraits(body.traits()),
        new Fragment.Iteration(body, continuationStates));
  }

  private static Fragment concatenateParts(List<Fragment> parts) {
    return new Fragment(
        parts.getFirst().entryState(),
        parts.getLast().exitState(),
        parts.stream().map(Fragment::traits).reduce(Traits.NONE, Traits::appendTraits),
        new Fragment.Concatenation(parts));
  }

  private int addState() {
    if (forwardEdges.size() == MAX_STATE_COUNT) {
      throw RegexParser.createComplexityError();
    }
    forwardEdges.add(null);
    backwardEdges.add(null);
    return forwardEdges.size() - 1;
  }

  private int addSuccessor(int state) {
    int successor = addState();
    addEdge(state, successor, null);
    return successor;
  }

  private void addEdge(int sourceState, int targetState, @Nullable Label label) {
    forwardEdges.set(sourceState, new Edge(targetState, label, forwardEdges.get(sourceState)));
    backwardEdges.set(targetState, new Edge(sourceState, label, backwardEdges.get(targetState)));
    if (label instanceof CodePointSet set) {
      codePointSets.add(set);
    }
  }
}
