package io.kindb.bench.history.model;

import org.jspecify.annotations.Nullable;

/** A request and its response. */
public record Exchange(FamilyRequest request, Response response) {
  /** Returns the result of a successful read of the whole family, or null. */
  public Response.@Nullable Snapshot findFamilySnapshot() {
    return request instanceof FamilyRequest.Read ? response.snapshot() : null;
  }
}
