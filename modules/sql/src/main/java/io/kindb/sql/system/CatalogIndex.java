package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.sql.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the objects of a catalog by a key. Each catalog builds its table at the first lookup. */
final class CatalogIndex<R> {
  private final Function<Catalog, Map<Object, List<R>>> tableBuilder;

  CatalogIndex(Function<Catalog, Stream<R>> objects, Function<R, @Nullable Object> keyAccessor) {
    tableBuilder =
        catalog -> {
          var objectsByKey = new HashMap<Object, List<R>>();
          objects
              .apply(catalog)
              .forEachOrdered(
                  object -> {
                    Object key = keyAccessor.apply(object);
                    if (key != null) {
                      objectsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(object);
                    }
                  });
          return objectsByKey;
        };
  }

  /** Returns the objects with {@code key}, in the order of their stream. */
  List<R> findObjects(EvaluationContext context, Object key) {
    return context.deriveFromCatalog(tableBuilder).getOrDefault(key, List.of());
  }
}
