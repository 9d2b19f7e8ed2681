package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all connections of a server share in order to admit a client. Thread-safe. */
record Admission(
    @Nullable ScramVerifier verifier,
    ClientTls.@Nullable Configuration tls,
    SessionSlots sessionSlots,
    MemoryBudget memoryBudget,
    BooleanSupplier isSuspended) {
  Admission(
      @Nullable ScramVerifier verifier,
      ClientTls.@Nullable Configuration tls,
      SessionSlots sessionSlots,
      MemoryBudget memoryBudget) {
    this(verifier, tls, sessionSlots, memoryBudget, () -> false);
  }
}
