package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Index;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;

/**
 * Object identifiers. An object has its catalog id as its OID, and a table or sequence its first
 * one. System objects that PostgreSQL also has keep PostgreSQL's OIDs where clients rely on them.
 */
final class Oids {
  private static final long FIRST_BUILT_IN_DATABASE = 5;
  static final long ROLE = 10;
  static final long HEAP_ACCESS_METHOD = 2;
  static final long BTREE_ACCESS_METHOD = 403;
  static final long HASH_ACCESS_METHOD = 405;
  static final long GIST_ACCESS_METHOD = 783;
  static final long GIN_ACCESS_METHOD = 2742;
  static final long DEFAULT_COLLATION = 100;
  static final long DEFAULT_TABLESPACE = 1663;
  static final long PG_CLASS = 1259;
  static final long FIRST_SYSTEM_RELATION = 12_000;
  static final long FIRST_FUNCTION = 14_000;

  /** A primary key has its table's id in the catalog, and needs an OID of its own. */
  private static final long PRIMARY_KEY_OFFSET = 1L << 31;

  private Oids() {}

  static long getDatabaseOid(DatabaseEntry database) {
    return DatabaseEntry.BUILT_IN.contains(database)
        ? FIRST_BUILT_IN_DATABASE + database.id()
        : database.id();
  }

  static long getRelationOid(CatalogRelation relation) {
    return switch (relation) {
      case CatalogRelation.OfTable(Table table) -> table.getOid();
      case CatalogRelation.OfIndex(Table table, Index index) -> getIndexOid(table, index.id());
      case CatalogRelation.OfSequence(Sequence sequence) -> sequence.originalId();
      case CatalogRelation.OfView(View view) -> view.id();
    };
  }

  static long getIndexOid(Table table, int indexId) {
    return indexId == table.id() ? PRIMARY_KEY_OFFSET + table.getOid() : indexId;
  }

  /** Returns 0 if no sequence has the id. */
  static long getSequenceOid(Catalog catalog, int sequenceId) {
    return catalog.sequences().stream()
        .filter(sequence -> sequence.id() == sequenceId)
        .mapToLong(Sequence::originalId)
        .findFirst()
        .orElse(0);
  }

  static long getConstraintOid(CatalogConstraint constraint) {
    return switch (constraint) {
      case CatalogConstraint.OfKey key -> getRelationOid(key.key());
      case CatalogConstraint.OfCheck check -> check.check().id();
      case CatalogConstraint.OfForeignKey foreignKey -> foreignKey.key().id();
    };
  }

  static long getCollationOid(SqlType type) {
    SqlType scalarType = type.getScalarType();
    return scalarType.getCategory() == TypeCategory.STRING && scalarType != SqlType.INTERNAL_CHAR
        ? DEFAULT_COLLATION
        : 0;
  }
}
