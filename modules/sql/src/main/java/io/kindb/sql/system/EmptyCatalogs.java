package io.kindb.sql.system;

import static java.util.Objects.requireNonNull;

import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** Defines the relations for features that KinDB lacks, with the columns that clients read. */
final class EmptyCatalogs {
  /** A relation's name and then its columns. A column without a type is an oid. */
  private static final List<String> CATALOG_SIGNATURES =
      List.of(
          "pg_available_extensions name:name default_version:text installed_version:text comment:text",
          "pg_extension oid extname:name extowner extnamespace extrelocatable:bool extversion:text",
          "pg_inherits inhrelid inhparent inhseqno:int4 inhdetachpending:bool",
          "pg_matviews schemaname:name matviewname:name definition:text",
          "pg_partitioned_table partrelid partstrat:char",
          "pg_policies schemaname:name tablename:name policyname:name permissive:text roles:_name cmd:text qual:text with_check:text",
          "pg_policy oid polname:name polrelid polcmd:char polpermissive:bool polroles:_oid polqual:text polwithcheck:text",
          "pg_publication_namespace oid pnpubid pnnspid",
          "pg_range rngtypid rngsubtype rngmultitypid",
          "pg_statistic_ext oid stxrelid stxname:name stxnamespace stxstattarget:int4 stxkind:_char");

  private EmptyCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return CATALOG_SIGNATURES.stream()
        .<RelationDefinition<?>>map(EmptyCatalogs::defineRelation)
        .toList();
  }

  private static RelationDefinition<?> defineRelation(String signature) {
    List<String> words = List.of(signature.split(" "));
    RelationDefinition<Object> definition =
        RelationDefinition.defineCatalog(words.getFirst(), _ -> Stream.empty());
    for (String column : words.subList(1, words.size())) {
      String[] nameAndType = column.split(":");
      SqlType type =
          nameAndType.length == 1
              ? SqlType.OID
              : requireNonNull(SqlType.findByInternalName(nameAndType[1]));
      definition.addConstants(type, null, nameAndType[0]);
    }
    return definition;
  }
}
