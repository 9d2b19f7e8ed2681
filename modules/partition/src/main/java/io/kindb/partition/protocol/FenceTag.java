package io.kindb.partition.protocol;

/**
 * The catalog version that planned a request (I13).
 *
 * @param cascadeStep true for the work of a committed cascade, which is accepted until the version
 *     is retired; other requests are refused once it is closed
 */
public record FenceTag(long version, boolean cascadeStep) {
  public static FenceTag forTransaction(long version) {
    return new FenceTag(version, false);
  }
}
