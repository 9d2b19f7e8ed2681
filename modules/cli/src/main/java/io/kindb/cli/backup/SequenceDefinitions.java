package io.kindb.cli.backup;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Formats the definitions of a dump's sequences, including those of identity columns. */
final class SequenceDefinitions {
  private static final String SEQUENCES_QUERY =
      """
      SELECT seqrelid, seqrelid::regclass::text, format_type(seqtypid, NULL),
        seqstart, seqincrement, seqmin, seqmax, seqcache
      FROM pg_catalog.pg_sequence""";

  private static final String OWNERS_QUERY =
      "SELECT refobjid, refobjsubid, objid, deptype = 'i' FROM pg_catalog.pg_depend";

  private record Definition(
      String name,
      String type,
      long start,
      long increment,
      long minValue,
      long maxValue,
      long cacheSize) {
    /**
     * Formats the options for {@code initialType}. A bound at a type's limit follows a change of
     * the type.
     */
    String formatOptions(String initialType) {
      long limit = getMaxValue(type);
      long initialLimit = getMaxValue(initialType);
      return "START WITH %s INCREMENT BY %s MINVALUE %s MAXVALUE %s CACHE %s"
          .formatted(
              start,
              increment,
              minValue == -limit - 1 ? -initialLimit - 1 : minValue,
              maxValue == limit ? initialLimit : maxValue,
              cacheSize);
    }

    private static long getMaxValue(String typeName) {
      return switch (typeName) {
        case "smallint" -> Short.MAX_VALUE;
        case "integer" -> Integer.MAX_VALUE;
        default -> Long.MAX_VALUE;
      };
    }
  }

  private record Ownership(long sequenceOid, boolean isIdentity) {}

  private final Map<Long, Definition> definitionsByOid;
  private final Map<ColumnId, Ownership> ownershipsByColumn;

  SequenceDefinitions(DumpSnapshotReader snapshot) throws SQLException {
    definitionsByOid =
        snapshot.queryMap(
            SEQUENCES_QUERY,
            row -> row.getLong(1),
            row ->
                new Definition(
                    row.getString(2),
                    row.getString(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6),
                    row.getLong(7),
                    row.getLong(8)));
    ownershipsByColumn =
        snapshot.queryMap(
            OWNERS_QUERY,
            ColumnId::readFrom,
            row -> new Ownership(row.getLong(3), row.getBoolean(4)));
  }

  /** Omits the sequences that identity columns create. */
  List<String> formatCreations() {
    var definitions = new HashMap<>(definitionsByOid);
    ownershipsByColumn.values().stream()
        .filter(Ownership::isIdentity)
        .forEach(ownership -> definitions.remove(ownership.sequenceOid()));
    return definitions.values().stream()
        .map(
            definition ->
                "CREATE SEQUENCE %s AS %s %s"
                    .formatted(
                        definition.name(),
                        definition.type(),
                        definition.formatOptions(definition.type())))
        .sorted()
        .toList();
  }

  /**
   * An identity's sequence is created with {@code columnType}. {@link #formatAlteration} gives it
   * its own type.
   */
  String formatIdentityOptions(ColumnId columnId, String columnType) {
    Definition definition = getDefinition(requireNonNull(ownershipsByColumn.get(columnId)));
    return "SEQUENCE NAME %s %s".formatted(definition.name(), definition.formatOptions(columnType));
  }

  /** Formats the statement that completes the sequence of {@code column} once its table exists. */
  Optional<String> formatAlteration(DumpTable table, DumpTable.DumpColumn column) {
    Ownership ownership = ownershipsByColumn.get(new ColumnId(table.oid(), column.number()));
    if (ownership == null) {
      return Optional.empty();
    }
    Definition definition = getDefinition(ownership);
    if (!ownership.isIdentity()) {
      return Optional.of(
          "ALTER SEQUENCE %s OWNED BY %s.%s"
              .formatted(definition.name(), table.name(), column.name()));
    }
    return definition.type().equals(column.type())
        ? Optional.empty()
        : Optional.of("ALTER SEQUENCE %s AS %s".formatted(definition.name(), definition.type()));
  }

  private Definition getDefinition(Ownership ownership) {
    return requireNonNull(definitionsByOid.get(ownership.sequenceOid()));
  }
}
