package io.kindb.cli.backup;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.ddl.RegclassConstants;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the schema from pg_catalog, and formats it as statements that PostgreSQL also accepts. No
 * query joins, groups or sorts, because a catalog can exceed a node's memory for such rows.
 */
final class SchemaReader {
  private static final String TABLES_QUERY =
      "SELECT oid, oid::regclass::text FROM pg_catalog.pg_class WHERE relkind = 'r'";

  private static final String INCOMPLETE_TABLES_QUERY =
      TABLES_QUERY + " AND relname ~ '^" + Table.INCOMPLETE_NAME_PREFIX + "'";

  private static final String SCHEMAS_QUERY =
      """
      SELECT quote_ident(nspname) FROM pg_catalog.pg_namespace
      WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'kindb')""";

  private static final String COLUMNS_QUERY =
      """
      SELECT attrelid, attnum, quote_ident(attname) AS name, format_type(atttypid, atttypmod) AS type,
        attnotnull, attidentity, attgenerated
      FROM pg_catalog.pg_attribute WHERE attnum > 0""";

  private static final String CONSTRAINTS_QUERY =
      """
      SELECT oid, conrelid, conindid, contype, convalidated,
        'CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(oid)
      FROM pg_catalog.pg_constraint WHERE contypid = 0""";

  private static final String INDEX_CONSTANTS_QUERY =
      "SELECT quote_literal(indexrelid::regclass::text) || '::regclass' FROM pg_catalog.pg_index WHERE NOT indisprimary";

  private static final String REFERENCES_QUERY =
      """
      SELECT oid, conrelid, conkey, confrelid, confkey, confdeltype, confdelsetcols, convalidated,
        concat_ws(' ', conrelid, conkey, confrelid, confkey) AS edge
      FROM pg_catalog.pg_constraint WHERE contype = 'f'""";

  private static final Pattern UNQUALIFIED_REGCLASS =
      Pattern.compile("('(\\w+|\"[^\"']+\")')::regclass", Pattern.UNICODE_CHARACTER_CLASS);

  private record TableConstraint(
      long oid, long tableOid, long indexOid, String type, boolean validated, String definition) {
    boolean precedesRows() {
      return type.equals("p") || (type.equals("c") && validated && !followsRelations());
    }

    boolean followsRelations() {
      return type.equals("c") && namesRelation(definition);
    }

    boolean isForeignKey() {
      return type.equals("f");
    }
  }

  private record EnumLabel(long typeOid, double sortOrder, String literal) {}

  /** {@code edge} is equal for the keys with the same columns and parent. */
  private record ForeignKey(String edge, String action, DumpReference reference) {}

  private final DumpSnapshotReader snapshot;

  /** The names in pg_catalog, as string literals. They resolve under every search path. */
  private final List<String> systemRelationLiterals;

  private final List<Long> incompleteTableOids;
  private final SequenceDefinitions sequences;
  private final List<String> viewCreations;
  private final RoutineStatements routines;
  private final List<String> comments;
  private final DomainStatements domains;
  private final Map<ColumnId, String> defaultsByColumn;
  private final List<TableConstraint> constraints;
  private final SequencedMap<Long, DumpTable> tablesByOid = new LinkedHashMap<>();

  SchemaReader(DumpSnapshotReader snapshot) throws SQLException {
    this.snapshot = snapshot;
    systemRelationLiterals =
        snapshot.queryStrings(
            "SELECT quote_literal(relname::text) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'pg_catalog'");
    incompleteTableOids = snapshot.queryRows(INCOMPLETE_TABLES_QUERY, row -> row.getLong(1));
    sequences = new SequenceDefinitions(snapshot);
    defaultsByColumn =
        snapshot.queryMap(
            "SELECT adrelid, adnum, adbin FROM pg_catalog.pg_attrdef",
            ColumnId::readFrom,
            row -> row.getString(3));
    List<String> indexConstants = snapshot.queryStrings(INDEX_CONSTANTS_QUERY);
    Set<Long> violatedCheckOids = SessionDependentChecks.findViolatedOids(snapshot);
    constraints =
        snapshot.queryRows(
            CONSTRAINTS_QUERY, row -> readConstraint(row, indexConstants, violatedCheckOids));
    routines = RoutineStatements.readStatements(snapshot);
    comments = CommentStatements.readStatements(snapshot);
    domains = DomainStatements.readStatements(snapshot, violatedCheckOids);
    constraints.sort(Comparator.comparingLong(TableConstraint::oid));
    var columnsByOid = new HashMap<Long, List<DumpTable.DumpColumn>>();
    snapshot.queryRows(COLUMNS_QUERY, row -> Map.entry(row.getLong(1), readColumn(row))).stream()
        .sorted(Comparator.comparingInt(entry -> entry.getValue().number()))
        .forEach(
            entry ->
                columnsByOid
                    .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                    .add(entry.getValue()));
    snapshot
        .queryRows(
            TABLES_QUERY,
            row ->
                new DumpTable(
                    row.getLong(1),
                    row.getString(2),
                    columnsByOid.getOrDefault(row.getLong(1), List.of())))
        .stream()
        .filter(
            table ->
                !snapshot.hasImport()
                    || !table.name().startsWith(DatabaseLock.CONTROL_SCHEMA + "."))
        .sorted(Comparator.comparing(DumpTable::name))
        .forEach(table -> tablesByOid.put(table.oid(), table));
    viewCreations = ViewDefinitions.formatCreations(snapshot, columnsByOid);
  }

  List<DumpTable> listTables() {
    return List.copyOf(tablesByOid.values());
  }

  /**
   * Of the keys with the same columns and parent the oldest acts, and one validated key vouches for
   * all, unless their parent may have lost rows.
   */
  List<DumpReference> listReferences() throws SQLException {
    List<ForeignKey> keys =
        snapshot.queryRows(
            REFERENCES_QUERY,
            row ->
                new ForeignKey(
                    row.getString("edge"), row.getString("confdeltype"), readReference(row)));
    keys.sort(Comparator.comparingLong(key -> key.reference().oid()));
    var oldestKeysByEdge = new LinkedHashMap<String, ForeignKey>();
    var validatedEdges = new HashSet<String>();
    for (ForeignKey key : keys) {
      oldestKeysByEdge.putIfAbsent(key.edge(), key);
      if (key.reference().validated() && !hasIncompleteParent(key.reference())) {
        validatedEdges.add(key.edge());
      }
    }
    return oldestKeysByEdge.values().stream()
        .filter(key -> key.action().equals("c") || key.action().equals("n"))
        .map(key -> key.reference().withValidated(validatedEdges.contains(key.edge())))
        .toList();
  }

  /** Includes the keys with any ON DELETE action. */
  List<DumpReference> listValidatedKeysToIncompleteTables() throws SQLException {

    return snapshot.queryRows(REFERENCES_QUERY, this::readReference).stream()
        .filter(reference -> reference.validated() && hasIncompleteParent(reference))
        .toList();
  }

  private boolean hasIncompleteParent(DumpReference reference) {
    return incompleteTableOids.contains(reference.parent().oid());
  }

  /** Includes the primary keys, because they decide where KinDB stores a row. */
  List<String> listStatementsBeforeRows() throws SQLException {
    var statements = new ArrayList<>(formatEnums());
    statements.addAll(domains.creations());
    statements.addAll(routines.scalarFunctions());
    statements.addAll(sequences.formatCreations());
    Map<Long, List<TableConstraint>> constraintsByOid =
        constraints.stream()
            .filter(TableConstraint::precedesRows)
            .collect(Collectors.groupingBy(TableConstraint::tableOid));
    for (DumpTable table : tablesByOid.values()) {
      statements.add(formatTable(table, constraintsByOid.getOrDefault(table.oid(), List.of())));
    }
    statements.addAll(routines.rowFunctions());
    statements.addAll(domains.defaults());
    for (DumpTable table : tablesByOid.values()) {
      for (DumpTable.DumpColumn column : table.columns()) {
        sequences.formatAlteration(table, column).ifPresent(statements::add);
        formatDefault(table, column, this::followsTables).ifPresent(statements::add);
      }
    }
    statements.addAll(viewCreations);
    // KinDB cannot validate stored rows against a check that names a relation.
    statements.addAll(formatAdditions(check -> check.followsRelations() && check.validated()));
    statements.addAll(
        0,
        ExtensionStatements.formatCreations(
            snapshot,
            Stream.concat(statements.stream(), listStatementsAfterRows().stream())
                .filter(statement -> !statement.startsWith("COMMENT "))));
    statements.addAll(0, formatSchemas());
    return statements;
  }

  /**
   * Unique keys precede the foreign keys that may reference them. Other indexes follow, so that one
   * on the columns of a foreign key shares that key's entries.
   */
  List<String> listStatementsAfterRows() throws SQLException {
    var statements =
        new ArrayList<>(
            formatAdditions(
                constraint ->
                    !constraint.precedesRows()
                        && !constraint.isForeignKey()
                        && !constraint.followsRelations()));
    statements.addAll(formatIndexes(true));
    statements.addAll(formatAdditions(TableConstraint::isForeignKey));
    statements.addAll(formatIndexes(false));
    statements.addAll(formatAdditions(check -> check.followsRelations() && !check.validated()));
    for (DumpTable table : tablesByOid.values()) {
      for (DumpTable.DumpColumn column : table.columns()) {
        formatDefault(table, column, SchemaReader::isSetLast).ifPresent(statements::add);
      }
    }
    statements.addAll(domains.unvalidatedChecks());
    statements.addAll(routines.triggers());
    statements.addAll(comments);

    return statements;
  }

  /** Each database starts with the schema {@code public}. */
  private List<String> formatSchemas() throws SQLException {
    var names = new TreeSet<>(snapshot.queryStrings(SCHEMAS_QUERY));
    var statements = new ArrayList<String>();
    if (snapshot.hasImport()) {
      names.remove(DatabaseLock.CONTROL_SCHEMA);
    }
    if (!names.remove("public")) {
      statements.add("DROP SCHEMA IF EXISTS public");
    }
    names.forEach(name -> statements.add("CREATE SCHEMA " + name));
    return statements;
  }

  private List<String> formatEnums() throws SQLException {
    Map<Long, String> labelsByOid =
        snapshot
            .queryRows(
                "SELECT enumtypid, enumsortorder, quote_literal(enumlabel) FROM pg_catalog.pg_enum",
                row -> new EnumLabel(row.getLong(1), row.getDouble(2), row.getString(3)))
            .stream()
            .sorted(Comparator.comparingDouble(EnumLabel::sortOrder))
            .collect(
                Collectors.groupingBy(
                    EnumLabel::typeOid,
                    Collectors.mapping(EnumLabel::literal, Collectors.joining(", "))));
    return snapshot
        .queryRows(
            "SELECT oid, oid::regtype::text FROM pg_catalog.pg_type WHERE typtype = 'e'",
            row ->
                "CREATE TYPE %s AS ENUM (%s)"
                    .formatted(row.getString(2), labelsByOid.getOrDefault(row.getLong(1), "")))
        .stream()
        .sorted()
        .toList();
  }

  /** Omits the indexes that constraints create. */
  private List<String> formatIndexes(boolean unique) throws SQLException {
    Map<Long, String> definitionsByOid =
        snapshot.queryMap(
            "SELECT indexrelid, pg_get_indexdef(indexrelid) FROM pg_catalog.pg_index WHERE indisunique = "
                + unique,
            row -> row.getLong(1),
            row -> row.getString(2));
    constraints.stream()
        .filter(constraint -> !constraint.isForeignKey())
        .forEach(constraint -> definitionsByOid.remove(constraint.indexOid()));
    return definitionsByOid.values().stream()
        .sorted()
        .map(DumpFormat::hidePlacementClause)
        .toList();
  }

  private static boolean isSetLast(String expression) {
    return namesRelation(expression) || expression.endsWith(DumpMarkers.CHANGED_EXPRESSION);
  }

  /**
   * Such a default is set after all tables and functions exist. The sequence may be another
   * table's, and a function that a default calls can get no overload.
   */
  private boolean followsTables(String expression) {
    return !isSetLast(expression)
        && (expression.contains("nextval(")
            || routines.rowFunctionNames().stream()
                .anyMatch(name -> expression.contains(name + "(")));
  }

  /**
   * Such a default is set last, because PostgreSQL resolves the name at once, and it may be that of
   * an index.
   */
  private static boolean namesRelation(String expression) {
    return expression.replaceAll("nextval\\(('[^']*+')++::regclass", "").contains("::regclass");
  }

  private Optional<String> formatDefault(
      DumpTable table, DumpTable.DumpColumn column, Predicate<String> filter) {
    return Optional.ofNullable(defaultsByColumn.get(new ColumnId(table.oid(), column.number())))
        .filter(filter)
        .map(
            expression ->
                "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s"
                    .formatted(
                        table.name(),
                        column.name(),
                        RegclassConstants.deferUnqualifiedNames(expression)));
  }

  private DumpTable.DumpColumn readColumn(ResultSet row) throws SQLException {
    ColumnId id = ColumnId.readFrom(row);
    String type = row.getString("type");
    String identity = row.getString("attidentity");
    String expression = defaultsByColumn.get(id);
    String clauses = row.getBoolean("attnotnull") ? " NOT NULL" : "";
    boolean isGenerated = !row.getString("attgenerated").isEmpty();
    if (isGenerated) {
      defaultsByColumn.remove(id);
      clauses += " GENERATED ALWAYS AS (%s) STORED".formatted(expression);
    } else if (!identity.isEmpty()) {
      defaultsByColumn.remove(id);
      clauses +=
          " GENERATED %s AS IDENTITY (%s)"
              .formatted(
                  identity.equals("a") ? "ALWAYS" : "BY DEFAULT",
                  sequences.formatIdentityOptions(id, type));
    } else if (expression != null && !followsTables(expression) && !isSetLast(expression)) {
      clauses += " DEFAULT " + expression;
    }
    return new DumpTable.DumpColumn(id.number(), row.getString("name"), type, clauses, isGenerated);
  }

  /**
   * A check that names an index follows that index, and so the rows, and becomes NOT VALID. So does
   * one that names a relation without its schema, which only the writer's search path resolves, and
   * one of {@code violatedCheckOids}.
   */
  private TableConstraint readConstraint(
      ResultSet row, List<String> indexConstants, Set<Long> violatedCheckOids) throws SQLException {
    String storedDefinition = row.getString(6);
    String definition =
        UNQUALIFIED_REGCLASS
            .matcher(storedDefinition)
            .replaceAll(
                match ->
                    systemRelationLiterals.contains(match.group(1)) ? "$0" : "$1::text::regclass");
    boolean validated = row.getBoolean(5) && !definition.endsWith(DumpMarkers.CHANGED_EXPRESSION);
    boolean namesUnresolvedRelation =
        namesRelation(definition)
            && (!definition.equals(storedDefinition)
                || indexConstants.stream().anyMatch(definition::contains));
    if (validated && (namesUnresolvedRelation || violatedCheckOids.contains(row.getLong(1)))) {
      validated = false;
      definition += " NOT VALID";
    }
    return new TableConstraint(
        row.getLong(1), row.getLong(2), row.getLong(3), row.getString(4), validated, definition);
  }

  private DumpReference readReference(ResultSet row) throws SQLException {
    DumpTable child = getTable(row.getLong("conrelid"));
    DumpTable parent = getTable(row.getLong("confrelid"));
    String nulledLabel = row.getString("confdelsetcols") == null ? "conkey" : "confdelsetcols";
    return new DumpReference(
        row.getLong("oid"),
        child,
        readColumnIndexes(row, "conkey", child),
        parent,
        readColumnIndexes(row, "confkey", parent),
        row.getString("confdeltype").equals("c")
            ? List.of()
            : readColumnIndexes(row, nulledLabel, child),
        row.getBoolean("convalidated"));
  }

  private static List<Integer> readColumnIndexes(ResultSet row, String label, DumpTable table)
      throws SQLException {
    return table.resolveColumnIndexes(
        Stream.of((Number[]) row.getArray(label).getArray()).map(Number::intValue));
  }

  private List<String> formatAdditions(Predicate<TableConstraint> filter) {
    return constraints.stream()
        .filter(filter)
        .map(
            constraint ->
                "ALTER TABLE %s ADD %s"
                    .formatted(getTable(constraint.tableOid()).name(), constraint.definition()))
        .toList();
  }

  private static String formatTable(DumpTable table, List<TableConstraint> constraints) {
    return Stream.concat(
            table.allColumns().stream()
                .map(column -> column.name() + " " + column.type() + column.clauses()),
            constraints.stream().map(TableConstraint::definition))
        .collect(Collectors.joining(",\n  ", "CREATE TABLE " + table.name() + " (\n  ", "\n)"));
  }

  private DumpTable getTable(long oid) {
    return requireNonNull(tablesByOid.get(oid), "a constraint has no table");
  }
}
