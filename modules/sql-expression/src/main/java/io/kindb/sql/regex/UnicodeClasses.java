package io.kindb.sql.regex;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Unicode's general categories and scripts. PostgreSQL has no such classes, but expressions that
 * release 0.2.0 stored may name them. Thread-safe.
 */
final class UnicodeClasses {
  private record Range(int first, int last) {}

  private record ClassKey(String name, boolean ignoresCase) {}

  /** Two letters for each result of {@link Character#getType}, which never returns 17. */
  private static final String CATEGORY_NAMES =
      "CNLULLLTLMLOMNMEMCNDNLNOZSZLZPCCCF--COCSPDPSPEPCPOSMSCSKSOPIPF";

  private static final Map<String, List<Range>> RANGES_BY_NAME = collectRanges();
  private static final Map<ClassKey, CodePointSet> SETS = new ConcurrentHashMap<>();

  private UnicodeClasses() {}

  /** Returns null if {@code name} is no category or script. */
  static @Nullable CodePointSet findClass(String name, boolean ignoresCase) {
    var key = new ClassKey(name.toUpperCase(Locale.ROOT), ignoresCase);
    return RANGES_BY_NAME.containsKey(key.name)
        ? SETS.computeIfAbsent(key, UnicodeClasses::buildSet)
        : null;
  }

  private static CodePointSet buildSet(ClassKey key) {
    var builder = new CodePointSet.Builder();
    for (Range range : RANGES_BY_NAME.getOrDefault(key.name, List.of())) {
      builder.addRange(range.first, range.last, key.ignoresCase);
    }
    return builder.buildSet();
  }

  private static Map<String, List<Range>> collectRanges() {
    var rangesByName = new HashMap<String, List<Range>>();
    int next = 0;
    while (next <= Character.MAX_CODE_POINT) {
      int first = next;
      int type = Character.getType(first);
      Character.UnicodeScript script = Character.UnicodeScript.of(first);
      while (next <= Character.MAX_CODE_POINT
          && Character.getType(next) == type
          && Character.UnicodeScript.of(next) == script) {
        next++;
      }
      var range = new Range(first, next - 1);
      String category = CATEGORY_NAMES.substring(2 * type, 2 * type + 2);
      for (String name : List.of(category, category.substring(0, 1), script.name(), "ANY")) {
        rangesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(range);
      }
    }
    return rangesByName;
  }
}
