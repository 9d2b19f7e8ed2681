package io.kindb.bench.schema;

/** The workspaces that one of {@code count} generators owns: those congruent to {@code index}. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "share index %d is outside [0, count=%d)".formatted(index, count));
    }
  }

  /** Parses {@code INDEX/COUNT}. */
  public static Share parseText(String text) {
    String[] parts = text.split("/");
    if (parts.length != 2) {
      throw new IllegalArgumentException("expected INDEX/COUNT, such as 0/4");
    }
    return new Share(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Returns how many of the data set's workspaces this share owns. */
  public int countWorkspaces(Dataset dataset) {
    return Math.ceilDiv(dataset.workspaceCount() - index, count);
  }

  public boolean containsWorkspace(int workspaceIndex) {
    return Math.floorMod(workspaceIndex, count) == index;
  }

  /** Converts an offset within this share to a workspace index. */
  public int toWorkspaceIndex(int offset) {
    return offset * count + index;
  }

  /** Converts a workspace index to an offset within this share. */
  public int toOffset(int workspaceIndex) {
    return workspaceIndex / count;
  }
}
