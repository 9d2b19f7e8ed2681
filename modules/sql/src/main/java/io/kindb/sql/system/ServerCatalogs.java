package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineCatalog;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the pg_catalog relations that do not depend on the user's schema. */
final class ServerCatalogs {
  static final int UTF8_ENCODING = 6;

  private record NamedObject(long oid, String name) {}

  private record Setting(String name, @Nullable String value) {}

  private ServerCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineNamespaces(),
        defineAccessMethods(),
        defineCollations(),
        defineTablespaces(),
        defineDatabases(),
        defineSettings(),
        defineCursors());
  }

  private static RelationDefinition<?> defineNamespaces() {
    return defineCatalog("pg_namespace", Namespace::streamNamespaces)
        .addColumn("oid", OID, Namespace::getOid)
        .addColumn("nspname", NAME, Namespace::getName)
        .addConstants(OID, Oids.ROLE, "nspowner")
        .addConstants(TEXT_ARRAY, null, "nspacl");
  }

  private static RelationDefinition<?> defineAccessMethods() {
    return defineNamedObjects(
            "pg_am",
            "amname",
            new NamedObject(Oids.HEAP_ACCESS_METHOD, "heap"),
            new NamedObject(Oids.BTREE_ACCESS_METHOD, "btree"),
            new NamedObject(Oids.HASH_ACCESS_METHOD, "hash"),
            new NamedObject(Oids.GIST_ACCESS_METHOD, "gist"),
            new NamedObject(Oids.GIN_ACCESS_METHOD, "gin"))
        .addColumn(
            "amtype", INTERNAL_CHAR, method -> method.oid() == Oids.HEAP_ACCESS_METHOD ? "t" : "i");
  }

  private static RelationDefinition<?> defineCollations() {
    return defineNamedObjects(
            "pg_collation", "collname", new NamedObject(Oids.DEFAULT_COLLATION, "default"))
        .addConstants(OID, Namespace.PG_CATALOG.getOid(), "collnamespace");
  }

  private static RelationDefinition<?> defineTablespaces() {
    return defineNamedObjects(
        "pg_tablespace", "spcname", new NamedObject(Oids.DEFAULT_TABLESPACE, "pg_default"));
  }

  private static RelationDefinition<?> defineDatabases() {
    return defineCatalog("pg_database", Catalog::streamDatabases)
        .addColumn("oid", OID, Oids::getDatabaseOid)
        .addColumn("datname", NAME, DatabaseEntry::name)
        .addConstants(OID, Oids.ROLE, "datdba")
        .addConstants(INTEGER, UTF8_ENCODING, "encoding")
        .addConstants(INTERNAL_CHAR, "c", "datlocprovider")
        .addConstants(BOOLEAN, false, "datistemplate")
        .addConstants(BOOLEAN, true, "datallowconn")
        .addConstants(INTEGER, -1, "datconnlimit")
        .addConstants(OID, Oids.DEFAULT_TABLESPACE, "dattablespace")
        .addConstants(TEXT, "C", "datcollate", "datctype")
        .addConstants(TEXT, null, "daticulocale", "daticurules")
        .addConstants(TEXT_ARRAY, null, "datacl");
  }

  private static RelationDefinition<?> defineCursors() {
    return RelationDefinition.defineLocal(
            Namespace.PG_CATALOG, "pg_cursors", context -> context.listCursors().stream())
        .addColumn("name", TEXT, Statement.DeclareCursor::name)
        .addColumn("statement", TEXT, Statement.DeclareCursor::sql)
        .addColumn("is_holdable", BOOLEAN, Statement.DeclareCursor::holdable)
        .addConstants(BOOLEAN, false, "is_binary", "is_scrollable");
  }

  private static RelationDefinition<?> defineSettings() {
    return new RelationDefinition<Setting>(
            Namespace.PG_CATALOG,
            "pg_settings",
            (sources, context) ->
                Promise.of(
                    sources.settingNames().stream()
                        .map(name -> new Setting(name, context.findSetting(name)))
                        .toList()))
        .addColumn("name", TEXT, Setting::name)
        .addColumn("setting", TEXT, Setting::value);
  }

  private static RelationDefinition<NamedObject> defineNamedObjects(
      String relationName, String nameColumn, NamedObject... objects) {
    return defineCatalog(relationName, _ -> Stream.of(objects))
        .addColumn("oid", OID, NamedObject::oid)
        .addColumn(nameColumn, NAME, NamedObject::name);
  }
}
