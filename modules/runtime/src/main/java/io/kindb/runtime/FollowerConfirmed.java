package io.kindb.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A response that may be valid only if a third node, its <i>confirming follower</i>, verifies a
 * claim. Such a response travels through the confirming follower, whose clock has passed the
 * responder's before it verifies the claim. If the claim is false, the call fails with {@link
 * UnreachableException}. Only a call from another node may get a response with a claim.
 */
public interface FollowerConfirmed {
  /** {@code values} is the argument of the predicate of {@link Messenger#setClaimVerifier}. */
  record Claim(int confirmingNodeId, long[] values) {}

  /** Returns null if the response needs no confirming follower. */
  @Nullable Claim claim();

  static @Nullable Claim findClaim(@Nullable Object response) {
    return response instanceof FollowerConfirmed confirmed ? confirmed.claim() : null;
  }
}
