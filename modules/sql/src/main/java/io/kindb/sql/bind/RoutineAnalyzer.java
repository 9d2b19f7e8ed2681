package io.kindb.sql.bind;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Routine.Access;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.View;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.parser.RoutineText;
import io.kindb.transaction.TableAccess;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link RoutineEffects} of a statement's functions from the tokens of all that they
 * can reach. A name stands for the objects of every schema, since the search path can change.
 */
final class RoutineAnalyzer {
  /** Bounds the time of one statement's analysis. Beyond it, a function may do anything. */
  private static final int MAX_SCANNED_LENGTH = 1 << 20;

  private record Visit(int objectId, boolean isBelowVolatile) {}

  private record Source(String text, boolean isBelowVolatile, boolean hasSetClause) {}

  private final Schema schema;
  private final Catalog catalog;
  private final Set<Visit> visits = new HashSet<>();
  private final ArrayDeque<Source> pendingSources = new ArrayDeque<>();
  private long scannedLength;

  /** {@code catalog} is the part of {@code schema} that belongs to the session's database. */
  RoutineAnalyzer(Schema schema, Catalog catalog) {
    this.schema = schema;
    this.catalog = catalog;
  }

  RoutineEffects computeEffects(Routine routine) {
    visits.clear();
    pendingSources.clear();
    addRoutine(routine, /* isBelowVolatile= */ false);
    RoutineEffects effects = RoutineEffects.NONE;
    while (!pendingSources.isEmpty()) {
      scannedLength += pendingSources.getFirst().text.length();
      if (scannedLength > MAX_SCANNED_LENGTH) {
        return RoutineEffects.ANY;
      }
      effects = effects.combine(scanSource(pendingSources.remove()));
    }
    return effects;
  }

  private void addRoutine(Routine routine, boolean isBelowVolatile) {
    boolean isVolatile = isBelowVolatile || routine.isVolatile();
    if (visits.add(new Visit(routine.id(), isVolatile))) {
      // SECURITY DEFINER sets current_user, as a SET clause would.
      boolean hasSetClause = !routine.settings().isEmpty() || routine.isSecurityDefiner();
      pendingSources.add(new Source(routine.body(), isVolatile, hasSetClause));
      addDefaults(
          routine.parameters().stream().map(Routine.Parameter::defaultExpression), isBelowVolatile);
    }
  }

  private void addDefaults(Stream<@Nullable String> expressions, boolean isBelowVolatile) {
    String text = expressions.filter(Objects::nonNull).collect(Collectors.joining("\n"));
    if (!text.isEmpty()) {
      pendingSources.add(new Source(text, isBelowVolatile, /* hasSetClause= */ false));
    }
  }

  private RoutineEffects scanSource(Source source) {
    RoutineText text = RoutineText.scanText(source.text);
    catalog
        .streamObjects(Routine.class)
        .filter(routine -> text.calledNames().contains(routine.name()))
        .forEach(routine -> addRoutine(routine, source.isBelowVolatile));
    Access access =
        text.hasEffects() ? Access.EFFECTS : text.readsTables() ? Access.READS : Access.NONE;
    var directTableIds = new HashSet<Integer>();
    Set<Integer> tableIds =
        access == Access.NONE ? Set.of() : addRelations(source, text, directTableIds);
    return new RoutineEffects(
        access,
        source.isBelowVolatile ? access : Access.NONE,
        source.hasSetClause || text.usesSessionState() || text.isDynamic(),
        text.isDynamic() ? null : tableIds,
        directTableIds);
  }

  /**
   * Returns the tables that {@code text} may access itself, or through referential actions. Fills
   * {@code directTableIds}.
   */
  private Set<Integer> addRelations(Source source, RoutineText text, Set<Integer> directTableIds) {
    catalog
        .streamObjects(View.class)
        .filter(view -> text.words().contains(view.name()))
        .filter(view -> visits.add(new Visit(view.id(), source.isBelowVolatile)))
        .forEach(
            view ->
                pendingSources.add(
                    new Source(
                        view.definition(), source.isBelowVolatile, /* hasSetClause= */ false)));
    var tableIds = new HashSet<Integer>();
    for (Table table : catalog.tables()) {
      if (text.words().contains(table.name())) {
        directTableIds.add(table.id());
        if (text.hasEffects() && source.isBelowVolatile) {
          TableSchema written = schema.getTable(table.id());
          tableIds.addAll(addWrittenTable(written));
          if (text.words().contains("delete")) {
            directTableIds.addAll(
                TableAccess.listAffectedTableIds(
                    new TableAccess.Modification(TableAccess.Kind.DELETE, written, _ -> true)));
          }
        }
      }
    }
    tableIds.addAll(directTableIds);
    return tableIds;
  }

  /**
   * Adds the defaults and triggers that a write may run, and returns the tables that it reaches.
   */
  private Set<Integer> addWrittenTable(TableSchema table) {
    var tableIds = new TreeSet<Integer>();
    for (TableAccess.Kind kind : List.of(TableAccess.Kind.UPDATE, TableAccess.Kind.DELETE)) {
      tableIds.addAll(
          new TableAccess(List.of(table), new TableAccess.Modification(kind, table, _ -> true))
              .listReachableTableIds());
    }
    if (visits.add(new Visit(table.getId(), /* isBelowVolatile= */ true))) {
      addDefaults(
          table.getTable().columns().stream().map(Column::findEffectiveDefault),
          /* isBelowVolatile= */ true);
      tableIds.stream()
          .flatMap(tableId -> schema.getTable(tableId).getTable().triggers().stream())
          .forEach(
              trigger ->
                  addRoutine(
                      Routine.getRoutine(catalog, trigger.routineId()),
                      /* isBelowVolatile= */ true));
    }
    return tableIds;
  }
}
