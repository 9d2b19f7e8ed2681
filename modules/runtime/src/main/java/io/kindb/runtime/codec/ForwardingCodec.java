package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;

/** Stands for a codec that is still being derived, so that a recursive type can refer to it. */
@SuppressWarnings("NullAway.Init")
final class ForwardingCodec implements Codec<Object> {
  private Codec<Object> target;

  void setTarget(Codec<Object> newTarget) {
    target = newTarget;
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    target.write(writer, value);
  }

  @Override
  public Object read(ByteReader reader) {
    return target.read(reader);
  }
}
