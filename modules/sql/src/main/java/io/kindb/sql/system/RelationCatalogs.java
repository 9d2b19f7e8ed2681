package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineCatalog;
import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.REGTYPE;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.type.ObjectReference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Defines the pg_catalog relations that describe tables, columns and sequences. */
final class RelationCatalogs {
  private record ClassRow(RelationEntry entry, boolean hasTriggers) {}

  private RelationCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineClasses(),
        defineAttributes(),
        defineDefaults(),
        defineSequences(),
        defineDependencies(),
        defineTables(),
        defineSequenceView());
  }

  /** PostgreSQL implements foreign keys as triggers, so psql looks for them if relhastriggers. */
  private static RelationDefinition<?> defineClasses() {
    return defineCatalog("pg_class", RelationCatalogs::streamClasses)
        .addColumn("oid", OID, row -> row.entry().oid())
        .addColumn("relname", NAME, row -> row.entry().name())
        .addColumn("relnamespace", OID, row -> row.entry().namespace().getOid())
        // Clients tell tables from indexes by this. No row type is listed in pg_type.
        .addColumn("reltype", OID, row -> row.entry().isTableOrView() ? row.entry().oid() : 0)
        .addConstants(OID, 0, "reloftype", "relfilenode", "reltablespace", "reltoastrelid")
        .addConstants(OID, Oids.ROLE, "relowner")
        .addColumn("relam", OID, row -> getAccessMethod(row.entry()))
        .addConstants(INTEGER, 0, "relpages", "relallvisible")
        .addConstants(REAL, -1.0, "reltuples")
        .addColumn("relhasindex", BOOLEAN, RelationCatalogs::hasIndexes)
        .addConstants(INTERNAL_CHAR, "p", "relpersistence")
        .addColumn("relkind", INTERNAL_CHAR, row -> row.entry().getKindCode())
        .addColumn("relnatts", SMALLINT, row -> row.entry().listAttributes().size())
        .addColumn(
            "relchecks",
            SMALLINT,
            row ->
                row.entry().userRelation() instanceof CatalogRelation.OfTable(Table table)
                    ? table.checks().size()
                    : 0)
        .addColumn("relhastriggers", BOOLEAN, ClassRow::hasTriggers)
        .addConstants(
            BOOLEAN,
            false,
            "relisshared",
            "relhasrules",
            "relhassubclass",
            "relrowsecurity",
            "relforcerowsecurity",
            "relispartition")
        .addConstants(BOOLEAN, true, "relispopulated")
        .addColumn(
            "relreplident",
            INTERNAL_CHAR,
            row ->
                row.entry().userRelation() instanceof CatalogRelation.OfTable(Table table)
                        && table.streamProperties().hasFullIdentity()
                    ? "f"
                    : row.entry().isTable() ? "d" : "n")
        .addConstants(TEXT_ARRAY, null, "relacl", "reloptions")
        .addConstants(TEXT, null, "relpartbound");
  }

  private static RelationDefinition<?> defineAttributes() {
    return defineCatalog("pg_attribute", AttributeEntry::streamEntries)
        .addColumn("attrelid", OID, attribute -> attribute.relation().oid())
        .addColumn("attname", NAME, AttributeEntry::name)
        .addColumn(
            "atttypid",
            OID,
            attribute ->
                attribute.findDomain() != null
                    ? attribute.findDomain().id()
                    : attribute.type().getOid())
        .addConstants(INTEGER, -1, "attstattarget")
        .addColumn("attlen", SMALLINT, attribute -> attribute.type().getLength())
        .addColumn("attnum", SMALLINT, AttributeEntry::number)
        .addColumn("attndims", INTEGER, attribute -> attribute.type().isArray() ? 1 : 0)
        .addConstants(INTEGER, 0, "attinhcount")
        .addColumn(
            "atttypmod",
            INTEGER,
            attribute -> attribute.findDomain() != null ? -1 : attribute.typeModifier())
        .addConstants(INTERNAL_CHAR, "p", "attstorage")
        .addColumn("attnotnull", BOOLEAN, AttributeEntry::isNotNull)
        .addColumn("atthasdef", BOOLEAN, attribute -> attribute.findDefault() != null)
        .addColumn(
            "attidentity", INTERNAL_CHAR, attribute -> getIdentityCode(attribute.getIdentity()))
        .addColumn(
            "attgenerated",
            INTERNAL_CHAR,
            attribute -> attribute.findGeneration() == null ? "" : "s")
        .addConstants(INTERNAL_CHAR, "", "attcompression")
        .addConstants(BOOLEAN, false, "attisdropped")
        .addConstants(BOOLEAN, true, "attislocal")
        .addColumn("attcollation", OID, attribute -> Oids.getCollationOid(attribute.type()))
        .addConstants(TEXT_ARRAY, null, "attacl", "attoptions", "attfdwoptions");
  }

  /** {@code adbin} holds SQL text, which {@code pg_get_expr} returns unchanged. */
  private static RelationDefinition<?> defineDefaults() {
    return defineCatalog(
            "pg_attrdef",
            catalog ->
                AttributeEntry.streamEntries(catalog)
                    .filter(attribute -> attribute.findDefault() != null))
        .addColumn("adrelid", OID, attribute -> attribute.relation().oid())
        .addColumn("adnum", SMALLINT, AttributeEntry::number)
        .addComputedColumn("adbin", TEXT, DefaultFormatter::formatDefault);
  }

  private static RelationDefinition<?> defineSequences() {
    return defineCatalog("pg_sequence", catalog -> catalog.sequences().stream())
        .addColumn("seqrelid", OID, Sequence::originalId)
        .addColumn("seqtypid", OID, sequence -> sequence.dataType().getOid())
        .addColumn("seqstart", BIGINT, Sequence::start)
        .addColumn("seqincrement", BIGINT, Sequence::increment)
        .addColumn("seqmax", BIGINT, Sequence::maximum)
        .addColumn("seqmin", BIGINT, Sequence::minimum)
        .addColumn("seqcache", BIGINT, Sequence::cacheSize)
        .addConstants(BOOLEAN, false, "seqcycle");
  }

  private static RelationDefinition<?> defineSequenceView() {
    return new RelationDefinition<SequenceState>(
            Namespace.PG_CATALOG, "pg_sequences", SequenceState::listStates)
        .addColumn("schemaname", NAME, row -> row.sequence().namespace().schemaName())
        .addColumn("sequencename", NAME, row -> row.sequence().name())
        .addContextColumn("sequenceowner", NAME, RoleCatalogs::getOwnerName)
        .addColumn(
            "data_type",
            REGTYPE,
            row ->
                new ObjectReference(
                    row.sequence().dataType().getOid(), row.sequence().dataType().getSqlName()))
        .addColumn("start_value", BIGINT, row -> row.sequence().start())
        .addColumn("min_value", BIGINT, row -> row.sequence().minimum())
        .addColumn("max_value", BIGINT, row -> row.sequence().maximum())
        .addColumn("increment_by", BIGINT, row -> row.sequence().increment())
        .addConstants(BOOLEAN, false, "cycle")
        .addColumn("cache_size", BIGINT, row -> row.sequence().cacheSize())
        .addColumn(
            "last_value", BIGINT, row -> row.counter().isCalled() ? row.counter().value() : null);
  }

  /** Lists only the dependencies of sequences on the columns that own them. */
  private static RelationDefinition<?> defineDependencies() {
    return defineCatalog(
            "pg_depend",
            catalog ->
                TableColumn.streamColumns(catalog)
                    .filter(owner -> owner.column().sequenceId() != 0))
        .addConstants(OID, Oids.PG_CLASS, "classid")
        .addComputedColumn(
            "objid",
            OID,
            (owner, context) ->
                Oids.getSequenceOid(context.getCatalog(), owner.column().sequenceId()))
        .addConstants(INTEGER, 0, "objsubid")
        .addConstants(OID, Oids.PG_CLASS, "refclassid")
        .addColumn("refobjid", OID, owner -> owner.table().getOid())
        .addColumn(
            "refobjsubid",
            INTEGER,
            owner -> AttributeEntry.getNumber(owner.table(), owner.column().id()))
        .addColumn(
            "deptype",
            INTERNAL_CHAR,
            owner -> owner.column().identity() == Column.Identity.NONE ? "a" : "i");
  }

  private static RelationDefinition<?> defineTables() {
    return defineCatalog(
            "pg_tables", catalog -> streamClasses(catalog).filter(row -> row.entry.isTable()))
        .addColumn("schemaname", NAME, row -> row.entry.namespace().name())
        .addColumn("tablename", NAME, row -> row.entry.name())
        .addContextColumn("tableowner", NAME, RoleCatalogs::getOwnerName)
        .addConstants(NAME, null, "tablespace")
        .addColumn("hasindexes", BOOLEAN, RelationCatalogs::hasIndexes)
        .addConstants(BOOLEAN, false, "hasrules")
        .addColumn("hastriggers", BOOLEAN, ClassRow::hasTriggers)
        .addConstants(BOOLEAN, false, "rowsecurity");
  }

  private static Stream<ClassRow> streamClasses(Catalog catalog) {
    Set<Integer> connectedTableIds = new HashSet<>();
    for (ForeignKey key : catalog.foreignKeys()) {
      connectedTableIds.add(key.childTableId());
      connectedTableIds.add(key.parentTableId());
    }
    return RelationEntry.streamEntries(catalog)
        .map(
            entry ->
                new ClassRow(
                    entry,
                    entry.userRelation() instanceof CatalogRelation.OfTable(Table table)
                        && (connectedTableIds.contains(table.id())
                            || !table.triggers().isEmpty())));
  }

  private static boolean hasIndexes(ClassRow row) {
    return row.entry.userRelation() instanceof CatalogRelation.OfTable(Table table)
        && CatalogRelation.streamIndexes(table).findAny().isPresent();
  }

  private static long getAccessMethod(RelationEntry entry) {
    if (entry.userRelation() instanceof CatalogRelation.OfIndex index) {
      return switch (index.index().getAccessMethod()) {
        case "gin" -> Oids.GIN_ACCESS_METHOD;
        case "gist" -> Oids.GIST_ACCESS_METHOD;
        case "hash" -> Oids.HASH_ACCESS_METHOD;
        default -> Oids.BTREE_ACCESS_METHOD;
      };
    }
    return entry.isTable() ? Oids.HEAP_ACCESS_METHOD : 0;
  }

  private static String getIdentityCode(Column.Identity identity) {
    return switch (identity) {
      case NONE -> "";
      case BY_DEFAULT -> "d";
      case ALWAYS -> "a";
    };
  }
}
