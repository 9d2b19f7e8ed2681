package io.kindb.sql.type;

import java.util.Arrays;
import java.util.UUID;

/** The table of each type's codec. */
final class TypeCodecs {
  private static final TypeCodec[] CODECS =
      Arrays.stream(SqlType.values()).map(TypeCodecs::createCodec).toArray(TypeCodec[]::new);

  private TypeCodecs() {}

  static TypeCodec getCodec(SqlType type) {
    return CODECS[type.ordinal()];
  }

  private static TypeCodec createCodec(SqlType type) {
    if (type.isArray()) {
      return new ArrayCodec(type, createCodec(type.getElementType()));
    }
    return switch (type) {
      case BOOLEAN -> new BooleanCodec();
      case SMALLINT, INTEGER, BIGINT, OID -> new IntegerCodec(type);
      case NUMERIC -> new NumericCodec();
      case REAL, DOUBLE -> new FloatCodec(type);
      case BYTEA -> new ByteaCodec();
      case UUID -> new UuidCodec();
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new DateTimeCodec(type);
      case INTERVAL -> new IntervalCodec();
      case REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC -> new ObjectReferenceCodec();
      default -> new StringCodec(type);
    };
  }
}
