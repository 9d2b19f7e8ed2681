package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Trigger;
import io.kindb.catalog.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the functions and views that triggers may use. A function resolves its names when it runs,
 * so a word of its text stands for every schema's objects of that name, with all their overloads.
 */
final class TriggerDependencies {
  private static final Pattern SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}_]+");

  private TriggerDependencies() {}

  /** Returns whether the triggers of {@code base} use the same definitions in {@code target}. */
  static boolean areUnchanged(Catalog base, Catalog target) {
    Set<Integer> routineIds =
        base.tables().stream()
            .flatMap(table -> table.triggers().stream())
            .map(Trigger::routineId)
            .collect(Collectors.toSet());
    return routineIds.isEmpty()
        || collectObjects(base, routineIds).equals(collectObjects(target, routineIds));
  }

  /** Returns the functions with {@code routineIds}, and all objects that they may reach. */
  private static Set<CatalogObject> collectObjects(Catalog catalog, Set<Integer> routineIds) {
    var objectsByFirstWord = new HashMap<String, List<CatalogObject>>();
    var pending = new ArrayDeque<CatalogObject>();
    for (CatalogObject object : catalog.objects()) {
      if (object instanceof Routine || object instanceof View) {
        String firstWord = splitWords(object.name()).findFirst().orElse("");
        objectsByFirstWord.computeIfAbsent(firstWord, _ -> new ArrayList<>()).add(object);
        // No word of a text would match a name that consists of symbols.
        if (routineIds.contains(object.id()) || firstWord.isEmpty()) {
          pending.add(object);
        }
      }
    }
    var reached = new HashSet<CatalogObject>();
    while (!pending.isEmpty()) {
      CatalogObject object = pending.remove();
      if (reached.add(object)) {
        splitWords(object instanceof View view ? view.definition() : ((Routine) object).body())
            .flatMap(word -> Stream.ofNullable(objectsByFirstWord.remove(word)))
            .forEach(pending::addAll);
      }
    }
    return reached;
  }

  private static Stream<String> splitWords(String text) {
    return SEPARATOR.splitAsStream(text.toLowerCase(Locale.ROOT)).filter(word -> !word.isEmpty());
  }
}
