package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;

/** The formats of the {@code reg} types. Input takes an OID; a cast resolves a name instead. */
final class ObjectReferenceCodec implements TypeCodec {
  private final TypeCodec oidCodec = new IntegerCodec(SqlType.OID);

  @Override
  public Object parseText(String text, ZoneId zone) {
    return ObjectReference.createUnnamed((Long) oidCodec.parseText(text, zone));
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return ((ObjectReference) value).name();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return ObjectReference.createUnnamed((Long) oidCodec.readBinary(reader));
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    oidCodec.writeBinary(writer, ((ObjectReference) value).oid());
  }
}
