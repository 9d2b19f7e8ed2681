package io.kindb.control.metadata;

import io.kindb.runtime.Tag;

/**
 * A change of a hold on the {@link MetadataLog}. Each can be repeated.
 *
 * @param timestamp for {@code ADVANCE}, the holder needs only the commands after it
 */
public record LogHoldUpdate(long holderId, Action action, long timestamp) {
  /** A new hold starts at its own command. */
  public enum Action {
    @Tag(1)
    ACQUIRE,
    @Tag(2)
    ADVANCE,
    @Tag(3)
    RELEASE
  }
}
