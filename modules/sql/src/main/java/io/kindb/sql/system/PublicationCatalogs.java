package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.REGCLASS;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Table;
import io.kindb.control.stream.Lsns;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations and functions through which subscribers find publications and slots. */
final class PublicationCatalogs {
  private static final SqlType MEMBER_TYPE =
      SqlType.ofRow(
          List.of(
              new SqlType.Field("relid", OID),
              new SqlType.Field("attrs", SqlType.INT2VECTOR),
              new SqlType.Field("qual", TEXT)));

  private record Member(Publication publication, Table table) {}

  private PublicationCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        definePublications(),
        RelationDefinition.<Member>defineCatalog(
                "pg_publication_rel",
                catalog ->
                    streamMembers(catalog).filter(member -> !member.publication.hasAllTables()))
            .addConstants(OID, null, "oid")
            .addColumn("prpubid", OID, member -> member.publication.id())
            .addColumn("prrelid", OID, member -> member.table.getOid())
            .addConstants(TEXT, null, "prqual")
            .addConstants(SqlType.INT2VECTOR, null, "prattrs"),
        RelationDefinition.defineCatalog(
                "pg_publication_tables", PublicationCatalogs::streamMembers)
            .addColumn("pubname", NAME, member -> member.publication.name())
            .addColumn("schemaname", NAME, member -> member.table.namespace().schemaName())
            .addColumn("tablename", NAME, member -> member.table.name())
            .addColumn(
                "attnames",
                NAME.getArrayType(),
                member ->
                    member.table.columns().stream()
                        .filter(Column::isVisible)
                        .map(Column::name)
                        .toList())
            .addConstants(TEXT, null, "rowfilter"),
        defineSlots());
  }

  private static RelationDefinition<?> definePublications() {
    RelationDefinition<Publication> definition =
        RelationDefinition.<Publication>defineCatalog(
                "pg_publication", catalog -> catalog.streamObjects(Publication.class))
            .addColumn("oid", OID, Publication::id)
            .addColumn("pubname", NAME, Publication::name)
            .addConstants(OID, Oids.ROLE, "pubowner")
            .addColumn("puballtables", BOOLEAN, Publication::hasAllTables);
    for (Publication.Operation operation : Publication.Operation.values()) {
      definition.addColumn(
          "pub" + operation.name().toLowerCase(Locale.ROOT),
          BOOLEAN,
          publication -> publication.operations().contains(operation));
    }
    return definition.addConstants(BOOLEAN, false, "pubviaroot");
  }

  private static RelationDefinition<?> defineSlots() {
    return new RelationDefinition<ReplicationSlot>(
            Namespace.PG_CATALOG,
            "pg_replication_slots",
            (sources, _) -> sources.slotLister().get())
        .addColumn("slot_name", NAME, ReplicationSlot::name)
        .addConstants(NAME, ReplicationSlot.PLUGIN_NAME, "plugin")
        .addConstants(TEXT, "logical", "slot_type")
        .addComputedColumn(
            "database",
            NAME,
            (slot, context) ->
                context
                    .getCatalog()
                    .streamDatabases()
                    .filter(entry -> entry.id() == slot.databaseId())
                    .map(DatabaseEntry::name)
                    .findFirst()
                    .orElse(null))
        .addColumn("temporary", BOOLEAN, ReplicationSlot::isTemporary)
        .addColumn("active", BOOLEAN, slot -> slot.owner() != null)
        .addColumn(
            "active_pid",
            SqlType.INTEGER,
            slot -> slot.owner() == null ? null : slot.owner().processId())
        .addConstants(OID, null, "xmin", "catalog_xmin")
        .addColumn(
            "restart_lsn",
            TEXT,
            slot ->
                slot.state() == ReplicationSlot.State.READY
                    ? Lsns.formatLsn(slot.position().computeRestartLsn())
                    : null)
        .addColumn(
            "confirmed_flush_lsn",
            TEXT,
            slot -> slot.confirmedLsn() == 0 ? null : Lsns.formatLsn(slot.confirmedLsn()))
        .addColumn(
            "wal_status",
            TEXT,
            slot -> slot.state() == ReplicationSlot.State.LOST ? "lost" : "reserved")
        .addConstants(SqlType.BIGINT, null, "safe_wal_size")
        .addConstants(BOOLEAN, false, "two_phase");
  }

  static void register(FunctionRegistry registry) {
    registry.addSetFunction(
        Signature.of("pg_get_publication_tables", MEMBER_TYPE, TEXT),
        arguments -> {
          Catalog catalog = arguments.getContext().getCatalog();
          Publication publication =
              catalog
                  .findObject(Publication.class, arguments.getText(0))
                  .orElseThrow(() -> Publication.createUndefinedError(arguments.getText(0)));
          return catalog.tables().stream()
              .filter(publication::includesTable)
              .map(table -> new @Nullable Object[] {(long) table.getOid(), null, null})
              .iterator();
        });
    registry.addStable(
        Signature.of("pg_relation_is_publishable", BOOLEAN, REGCLASS),
        arguments -> findTable(arguments).filter(Publication::isPublishable).isPresent());
    registry.addStable(
        Signature.of("pg_get_replica_identity_index", OID, REGCLASS),
        arguments ->
            findTable(arguments)
                .filter(
                    table ->
                        !table.streamProperties().hasFullIdentity()
                            && !table.primaryKeyName().isEmpty())
                .map(table -> Oids.getIndexOid(table, table.id()))
                .orElse(null));
    registry.addImmutable(
        Signature.of("pg_wal_lsn_diff", SqlType.NUMERIC, TEXT, TEXT),
        arguments ->
            BigDecimal.valueOf(
                Lsns.parseLsn(arguments.getText(0)) - Lsns.parseLsn(arguments.getText(1))));
  }

  private static Optional<Table> findTable(Arguments arguments) {
    long oid = ((ObjectReference) arguments.getValue(0)).oid();
    return arguments.getContext().getCatalog().tables().stream()
        .filter(table -> table.getOid() == oid)
        .findFirst();
  }

  private static Stream<Member> streamMembers(Catalog catalog) {
    return catalog
        .streamObjects(Publication.class)
        .flatMap(
            publication ->
                catalog.tables().stream()
                    .filter(publication::includesTable)
                    .map(table -> new Member(publication, table)));
  }
}
