package io.kindb.runtime.core;

import io.kindb.runtime.Codec;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;

/**
 * Why a call has no response.
 *
 * @param inHandler whether the handler failed, so that the transport and the node are not at fault
 */
record CallFailure(boolean inHandler, String reason) {
  static final Codec<CallFailure> CODEC = RecordCodec.create(CallFailure.class);

  static CallFailure inTransport(String reason) {
    return new CallFailure(false, reason);
  }

  /** A handler that cannot reach a node that it needs is unreachable itself. */
  static CallFailure fromHandler(RuntimeException failure) {
    return new CallFailure(!(failure instanceof UnreachableException), failure.toString());
  }

  RuntimeException createException(int serviceId) {
    String message = "call to serviceId=" + serviceId + " failed: " + reason;
    return inHandler ? new HandlerException(message) : new UnreachableException(message);
  }
}
