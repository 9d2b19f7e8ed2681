package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.sql.ast.QualifiedName;
import java.util.List;
import java.util.stream.Stream;

/** A row of {@code pg_namespace}. */
record Namespace(long oid, String name) {
  static final Namespace PG_CATALOG = new Namespace(11, "pg_catalog");
  static final Namespace PUBLIC = new Namespace(2200, NamespaceKey.PUBLIC_NAME);
  static final Namespace INFORMATION_SCHEMA = new Namespace(13_000, "information_schema");
  static final Namespace KINDB = new Namespace(13_001, "kindb");
  static final List<Namespace> BUILT_IN = List.of(PG_CATALOG, PUBLIC, INFORMATION_SCHEMA, KINDB);

  /** {@code catalog} is that of one database. */
  static Stream<Namespace> streamNamespaces(Catalog catalog) {
    List<NamespaceEntry> entries = catalog.streamObjects(NamespaceEntry.class).toList();
    return Stream.concat(
        BUILT_IN.stream()
            .filter(
                namespace ->
                    entries.stream().noneMatch(entry -> entry.name().equals(namespace.name))),
        entries.stream()
            .filter(entry -> !entry.dropped())
            .map(entry -> new Namespace(entry.id(), entry.name())));
  }

  /** The OID is 0 for the schema of a table that is being dropped with it. */
  static Namespace resolveNamespace(Catalog catalog, NamespaceKey key) {
    return key.isPublic()
        ? PUBLIC
        : new Namespace(
            catalog.findNamespaceEntry(key).map(NamespaceEntry::id).orElse(0), key.schemaName());
  }

  static Namespace describeEntry(NamespaceEntry entry) {
    return entry.key().isPublic() ? PUBLIC : new Namespace(entry.id(), entry.key().schemaName());
  }

  long getOid() {
    return oid;
  }

  String getName() {
    return name;
  }

  QualifiedName qualifyName(String objectName) {
    return new QualifiedName(name, objectName);
  }
}
