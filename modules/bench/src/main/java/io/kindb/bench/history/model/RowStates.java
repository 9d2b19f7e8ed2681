package io.kindb.bench.history.model;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of states for each {@link RowGroup}, as four flags. In a response they are the states that
 * were read; in the model, those that may be read. A group with two states is within a cascade.
 */
public record RowStates(long bits) {
  public static final int ABSENT = 1;

  /** Present, with a NULL reference. */
  public static final int UNATTACHED = 2;

  public static final RowStates ALL_ABSENT = new RowStates(0x1111_1111_1111_1111L);

  /** Returns the state of a row of {@code group} that references {@code parent}. */
  public static int getReferenceState(RowGroup group, @Nullable RowGroup parent) {
    return parent == null ? UNATTACHED : 4 << group.getParents().indexOf(parent);
  }

  public int getStates(RowGroup group) {
    return (int) (bits >>> (4 * group.getIndex())) & 0xF;
  }

  public RowStates replaceStates(RowGroup group, int states) {
    int shift = 4 * group.getIndex();
    return new RowStates((bits & ~(0xFL << shift)) | ((long) states << shift));
  }

  public RowStates addStates(RowGroup group, int states) {
    return replaceStates(group, getStates(group) | states);
  }

  public boolean includesAbsent(RowGroup group) {
    return (getStates(group) & ABSENT) != 0;
  }

  public boolean includesPresent(RowGroup group) {
    return getStates(group) != ABSENT;
  }

  public boolean includesReference(RowGroup child, RowGroup parent) {
    return child.getParents().contains(parent)
        && (getStates(child) & getReferenceState(child, parent)) != 0;
  }

  /**
   * Returns the states in which no cascade has a step left below the deleted {@code group}. {@code
   * writtenRows} has each group's last written reference, which leads through removed groups too.
   */
  RowStates completeCascade(RowGroup group, RowStates writtenRows) {
    RowStates result = this;
    for (RowGroup child : RowGroup.values()) {
      if (writtenRows.includesReference(child, group)) {
        int remainingStates = getStates(child) & ~getReferenceState(child, group);
        result = result.replaceStates(child, remainingStates).completeCascade(child, writtenRows);
      }
    }
    return result;
  }

  /** Returns whether a group references a group that is at least partly absent. */
  public boolean containsOrphan() {
    for (RowGroup group : RowGroup.values()) {
      for (RowGroup parent : group.getParents()) {
        if (includesReference(group, parent) && includesAbsent(parent)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return Stream.of(RowGroup.values())
        .filter(this::includesPresent)
        .map(this::describeGroup)
        .collect(Collectors.joining(" ", "{", "}"));
  }

  private String describeGroup(RowGroup group) {
    String parents =
        group.getParents().stream()
            .filter(parent -> includesReference(group, parent))
            .map(parent -> "->" + parent)
            .collect(Collectors.joining());
    return group + parents + (includesAbsent(group) ? "|absent" : "");
  }
}
