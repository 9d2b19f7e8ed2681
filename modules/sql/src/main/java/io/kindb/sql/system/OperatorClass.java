package io.kindb.sql.system;

import io.kindb.sql.type.SqlType;
import java.util.Locale;
import java.util.stream.Stream;

/** The default B-tree operator class of each type that an index can have, with PostgreSQL's OID. */
enum OperatorClass {
  INT4_OPS(1978, SqlType.INTEGER),
  INT2_OPS(1979, SqlType.SMALLINT),
  OID_OPS(1981, SqlType.OID),
  DATE_OPS(3122, SqlType.DATE),
  FLOAT8_OPS(3123, SqlType.DOUBLE),
  INT8_OPS(3124, SqlType.BIGINT),
  NUMERIC_OPS(3125, SqlType.NUMERIC),
  TEXT_OPS(3126, SqlType.TEXT),
  TIMESTAMPTZ_OPS(3127, SqlType.TIMESTAMPTZ),
  TIMESTAMP_OPS(3128, SqlType.TIMESTAMP),
  ARRAY_OPS(10_000, SqlType.ANY_ARRAY),
  BOOL_OPS(10_003, SqlType.BOOLEAN),
  BPCHAR_OPS(10_004, SqlType.CHAR),
  BYTEA_OPS(10_006, SqlType.BYTEA),
  FLOAT4_OPS(10_012, SqlType.REAL),
  INET_OPS(10_015, SqlType.INET),
  INTERVAL_OPS(10_022, SqlType.INTERVAL),
  TIME_OPS(10_038, SqlType.TIME),
  UUID_OPS(10_065, SqlType.UUID),
  TSVECTOR_OPS(10_071, SqlType.TSVECTOR),
  TSQUERY_OPS(10_074, SqlType.TSQUERY),
  ENUM_OPS(10_069, SqlType.ANY_ENUM),
  JSONB_OPS(10_088, SqlType.JSONB);

  private final int oid;
  private final int inputTypeOid;

  OperatorClass(int oid, SqlType inputType) {
    this.oid = oid;
    inputTypeOid = inputType.getOid();
  }

  static int getDefaultOid(SqlType keyType) {
    SqlType inputType =
        switch (keyType.getKind()) {
          case ARRAY -> SqlType.ANY_ARRAY;
          case ENUM -> SqlType.ANY_ENUM;
          case VARCHAR -> SqlType.TEXT;
          default -> keyType;
        };
    return Stream.of(values())
        .filter(candidate -> candidate.inputTypeOid == inputType.getOid())
        .findFirst()
        .orElseThrow()
        .oid;
  }

  static RelationDefinition<?> defineRelation() {
    return RelationDefinition.<OperatorClass>defineCatalog("pg_opclass", _ -> Stream.of(values()))
        .addColumn("oid", SqlType.OID, row -> row.oid)
        .addConstants(SqlType.OID, Oids.BTREE_ACCESS_METHOD, "opcmethod")
        .addColumn("opcname", SqlType.NAME, row -> row.name().toLowerCase(Locale.ROOT))
        .addConstants(SqlType.OID, Namespace.PG_CATALOG.oid(), "opcnamespace")
        .addColumn("opcintype", SqlType.OID, row -> row.inputTypeOid)
        .addConstants(SqlType.BOOLEAN, true, "opcdefault");
  }
}
