package io.kindb.cli;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes the layout that coded types have in one format version, as one line for each type. The
 * lines omit packages, so a type may move.
 */
final class FormatDescription {
  private final int version;
  private final Map<String, Class<?>> typesByName = new HashMap<>();
  private final SortedMap<String, String> layoutsByName = new TreeMap<>();

  private FormatDescription(int version) {
    this.version = version;
  }

  /** Returns the layouts of {@code roots} and of all types that they contain, by type name. */
  static SortedMap<String, String> describeTypes(Collection<Class<?>> roots, int version) {
    var description = new FormatDescription(version);
    roots.forEach(description::visitType);
    return description.layoutsByName;
  }

  /** Returns the lines of {@link #describeTypes}, by the module that declares each type. */
  static SortedMap<String, List<String>> describeModules(Collection<Class<?>> roots, int version) {
    var description = new FormatDescription(version);
    roots.forEach(description::visitType);
    var linesByModule = new TreeMap<String, List<String>>();
    for (Map.Entry<String, String> layout : description.layoutsByName.entrySet()) {
      String packageName =
          requireNonNull(description.typesByName.get(layout.getKey())).getPackageName();
      String moduleName = packageName.replaceFirst("io\\.kindb\\.(\\w+).*", "$1");
      linesByModule.computeIfAbsent(moduleName, _ -> new ArrayList<>()).add(formatLine(layout));
    }
    return linesByModule;
  }

  static List<String> formatLines(SortedMap<String, String> layoutsByName) {
    return layoutsByName.entrySet().stream().map(FormatDescription::formatLine).toList();
  }

  private static String formatLine(Map.Entry<String, String> layout) {
    return layout.getKey() + ": " + layout.getValue();
  }

  static SortedMap<String, String> parseLines(List<String> lines) {
    var layoutsByName = new TreeMap<String, String>();
    for (String line : lines) {
      String[] parts = line.split(": ", 2);
      layoutsByName.put(parts[0], parts[1]);
    }
    return layoutsByName;
  }

  /** Returns the name of {@code type}. */
  private String visitType(Class<?> type) {
    if (!type.isRecord() && !type.isEnum() && !(type.isSealed() && type.isInterface())) {
      return type.getSimpleName();
    }
    String name = type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    Class<?> namesake = typesByName.putIfAbsent(name, type);
    if (namesake == null) {
      layoutsByName.put(name, describeLayout(type));
    } else if (!namesake.equals(type)) {
      throw new IllegalArgumentException(type + " and " + namesake + " have the same name");
    }
    return name;
  }

  private String describeLayout(Class<?> type) {
    if (type.isRecord()) {
      return joinMembers(
          "record",
          Arrays.stream(type.getRecordComponents())
              .filter(this::existsInVersion)
              .map(member -> describeUse(member.getAnnotatedType()) + " " + member.getName()));
    }
    if (type.isEnum()) {
      return joinMembers(
          "enum",
          Arrays.stream(type.getDeclaredFields())
              .filter(Field::isEnumConstant)
              .filter(this::existsInVersion)
              .map(constant -> getTag(constant) + "=" + constant.getName()));
    }
    return joinMembers(
        "sealed",
        listAlternatives(type).stream()
            .distinct()
            .filter(this::existsInVersion)
            .sorted(Comparator.comparingInt(FormatDescription::getTag))
            .map(alternative -> getTag(alternative) + "=" + visitType(alternative)));
  }

  private String describeUse(AnnotatedType use) {
    String suffix = use.isAnnotationPresent(Nullable.class) ? "?" : "";
    if (use instanceof AnnotatedParameterizedType parameterized) {
      var container = (Class<?>) ((ParameterizedType) use.getType()).getRawType();
      if (container.isSealed()) {
        return visitType(container) + suffix;
      }
      return Arrays.stream(parameterized.getAnnotatedActualTypeArguments())
          .map(this::describeUse)
          .collect(Collectors.joining(", ", container.getSimpleName() + "<", ">" + suffix));
    }
    return visitType((Class<?>) use.getType()) + suffix;
  }

  private boolean existsInVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= version;
  }

  private static List<Class<?>> listAlternatives(Class<?> type) {
    var alternatives = new ArrayList<Class<?>>();
    for (Class<?> permitted : type.getPermittedSubclasses()) {
      alternatives.addAll(
          permitted.isInterface() ? listAlternatives(permitted) : List.of(permitted));
    }
    return alternatives;
  }

  private static int getTag(AnnotatedElement element) {
    Tag tag = element.getAnnotation(Tag.class);
    if (tag == null) {
      throw new IllegalArgumentException(element + " has no @Tag");
    }
    return tag.value();
  }

  private static String joinMembers(String kind, Stream<String> members) {
    return members.collect(Collectors.joining(", ", kind + "(", ")"));
  }
}
