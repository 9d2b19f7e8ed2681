package io.kindb.control.metadata;

/**
 * How far the work of a job's current step has come.
 *
 * @param workIndex the running work; the earlier ones are complete
 * @param completedPartitions the partitions on which it is complete, as {@link BitSet#toByteArray}
 */
public record WorkProgress(int workIndex, byte[] completedPartitions) {
  public static final WorkProgress INITIAL = new WorkProgress(0, new byte[0]);
}
