package io.kindb.sql.bind;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Routine.Access;
import io.kindb.catalog.View;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.parser.RoutineText;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives the {@link RoutineEffects} of a function from the tokens of all that it can reach. A name
 * stands for the functions and views of every schema, since the search path can change.
 */
final class RoutineAnalyzer {
  private record Visit(int objectId, boolean isBelowVolatile) {}

  private record Source(String text, boolean isBelowVolatile, boolean hasSetClause) {}

  private final Catalog catalog;
  private final Set<Visit> visits = new HashSet<>();
  private final ArrayDeque<Source> pendingSources = new ArrayDeque<>();

  private RoutineAnalyzer(Catalog catalog) {
    this.catalog = catalog;
  }

  static RoutineEffects computeEffects(Routine routine, Catalog catalog) {
    var analyzer = new RoutineAnalyzer(catalog);
    analyzer.addRoutine(routine, /* isBelowVolatile= */ false);
    RoutineEffects effects = RoutineEffects.NONE;
    // A volatile function that writes implies everything else.
    while (!analyzer.pendingSources.isEmpty() && effects.volatileAccess() != Access.EFFECTS) {
      effects = effects.combine(analyzer.scanSource(analyzer.pendingSources.remove()));
    }
    return effects;
  }

  private void addRoutine(Routine routine, boolean isBelowVolatile) {
    boolean isVolatile = isBelowVolatile || routine.isVolatile();
    if (visits.add(new Visit(routine.id(), isVolatile))) {
      String defaults =
          routine.parameters().stream()
              .map(Routine.Parameter::defaultExpression)
              .filter(Objects::nonNull)
              .collect(Collectors.joining("\n"));
      pendingSources.add(new Source(routine.body(), isVolatile, !routine.settings().isEmpty()));
      if (!defaults.isEmpty()) {
        pendingSources.add(new Source(defaults, isBelowVolatile, /* hasSetClause= */ false));
      }
    }
  }

  private RoutineEffects scanSource(Source source) {
    RoutineText text = RoutineText.scanText(source.text);
    catalog
        .streamObjects(Routine.class)
        .filter(routine -> text.calledNames().contains(routine.name()))
        .forEach(routine -> addRoutine(routine, source.isBelowVolatile));
    catalog
        .streamObjects(View.class)
        .filter(view -> text.readsTables() && text.words().contains(view.name()))
        .filter(view -> visits.add(new Visit(view.id(), source.isBelowVolatile)))
        .forEach(
            view ->
                pendingSources.add(
                    new Source(
                        view.definition(), source.isBelowVolatile, /* hasSetClause= */ false)));
    Access access =
        text.hasEffects() ? Access.EFFECTS : text.readsTables() ? Access.READS : Access.NONE;
    return new RoutineEffects(
        access,
        source.isBelowVolatile ? access : Access.NONE,
        source.hasSetClause || text.usesSessionState());
  }
}
