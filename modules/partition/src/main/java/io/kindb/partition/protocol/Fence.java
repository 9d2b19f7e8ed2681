package io.kindb.partition.protocol;

/** A partition's range of catalog versions: {@code minStep <= minTransaction <= installed}. */
public record Fence(long minStepVersion, long minTransactionVersion, long installedVersion) {
  public static final Fence INITIAL = new Fence(1, 1, 1);

  /** Returns the fence with the greater value of each field. */
  public Fence advanceTo(Fence other) {
    return new Fence(
        Math.max(minStepVersion, other.minStepVersion),
        Math.max(minTransactionVersion, other.minTransactionVersion),
        Math.max(installedVersion, other.installedVersion));
  }
}
