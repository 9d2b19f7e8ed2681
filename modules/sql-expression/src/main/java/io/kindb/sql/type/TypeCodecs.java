package io.kindb.sql.type;

import java.util.UUID;

/** Chooses the codec of each type. */
final class TypeCodecs {

  private TypeCodecs() {}

  static TypeCodec createCodec(SqlType type) {

    return switch (type.getKind()) {
      case ARRAY -> new ArrayCodec(type, type.getElementType().getCodec(), /* isForDump= */ false);
      case ENUM -> new EnumCodec(type);
      case RECORD ->
          new CompositeCodec(
              type.getFields().stream().map(SqlType.Field::type).toList(), IntervalStyle.POSTGRES);
      case BOOLEAN -> new BooleanCodec();
      case SMALLINT, INTEGER, BIGINT, OID -> new IntegerCodec(type);
      case NUMERIC -> new NumericCodec();
      case REAL, DOUBLE -> new FloatCodec(type);
      case BIT -> new BitCodec();
      case BYTEA -> new ByteaCodec();
      case INET -> new InetCodec();
      case TSVECTOR -> new SearchCodecs.VectorCodec();
      case TSQUERY -> new SearchCodecs.QueryCodec();
      case UUID -> new UuidCodec();
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new DateTimeCodec(type);
      case TIME -> new TimeCodec();
      case INTERVAL -> new IntervalCodec(IntervalStyle.POSTGRES);
      case REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          new ObjectReferenceCodec();
      default -> new StringCodec(type);
    };
  }
}
