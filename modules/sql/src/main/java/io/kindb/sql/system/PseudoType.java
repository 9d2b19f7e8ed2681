package io.kindb.sql.system;

import io.kindb.catalog.Routine;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Optional;

/** A type that results and the catalog can name, but that no declared value has. */
record PseudoType(int oid, String internalName, String sqlName, SqlType representative) {
  private static final SqlType ROW_ARRAY = SqlType.ofRow(List.of()).getArrayType();

  static final PseudoType RECORD_ARRAY =
      new PseudoType(ROW_ARRAY.getOid(), "_record", "record[]", ROW_ARRAY);

  static final List<PseudoType> ALL =
      List.of(
          RECORD_ARRAY,
          new PseudoType(Routine.TRIGGER_TYPE_OID, "trigger", "trigger", SqlType.VOID));

  static Optional<ObjectReference> findByOid(long oid) {
    return ALL.stream().filter(type -> type.oid == oid).findFirst().map(PseudoType::describe);
  }

  static Optional<ObjectReference> findByName(String name) {
    return ALL.stream()
        .filter(type -> type.sqlName.equals(name))
        .findFirst()
        .map(PseudoType::describe);
  }

  /** The other columns of pg_type are those of {@link #representative}. */
  static RelationDefinition<PseudoType> defineTypes() {
    return RelationDefinition.defineCatalog("pg_type", _ -> ALL.stream())
        .addColumn("oid", SqlType.OID, PseudoType::oid)
        .addColumn("typname", SqlType.NAME, PseudoType::internalName)
        .addConstants(SqlType.INTERNAL_CHAR, "p", "typtype")
        .addConstants(SqlType.INTERNAL_CHAR, "P", "typcategory");
  }

  private ObjectReference describe() {
    return new ObjectReference(oid, sqlName);
  }
}
