package io.kindb.sql.regex;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. Immutable. */
public final class Regex {
  /** An element of a state's linked list of edges. One without a label can always be followed. */
  record Edge(int targetState, RegexNode.@Nullable Label label, @Nullable Edge next) {}

  final Fragment root;
  final int groupCount;

  /** The first edge of each state, by the state's number. */
  final List<@Nullable Edge> forwardEdges;

  final List<@Nullable Edge> backwardEdges;
  private final int size;

  Regex(
      Fragment root,
      int groupCount,
      List<@Nullable Edge> forwardEdges,
      List<@Nullable Edge> backwardEdges,
      int size) {
    this.root = root;
    this.groupCount = groupCount;
    this.forwardEdges = forwardEdges;
    this.backwardEdges = backwardEdges;
    this.size = size;
  }

  /** Throws 2201B for an invalid or too complex {@code pattern}, and 0A000 for a refused form. */
  public static Regex compilePattern(String pattern, boolean ignoresCase) {
    var parser = new RegexParser(pattern, ignoresCase);
    RegexNode tree = parser.parsePattern();
    return new RegexCompiler().compileTree(tree, parser.getGroupCount());
  }

  /** Returns the number of states and character ranges. */
  public int getSize() {
    return size;
  }

  /** {@code stepListener} receives counts of steps, and can end the matching by throwing. */
  public RegexMatcher createMatcher(String text, LongConsumer stepListener) {
    return new RegexMatcher(this, text, stepListener);
  }
}
