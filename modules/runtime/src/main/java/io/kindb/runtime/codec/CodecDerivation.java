package io.kindb.runtime.codec;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Codec;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Walks a type declaration and builds its codec. */
public final class CodecDerivation {
  private static final int TAG_COUNT = 256;

  /** A type has one generated class, however many types contain it. */
  private static final Map<Class<?>, Codec<?>> FINISHED_CODECS = new ConcurrentHashMap<>();

  /** The declared types of this derivation, including those whose components are being visited. */
  private final Map<Class<?>, Codec<?>> codecsByType = new HashMap<>();

  private CodecDerivation() {}

  public static Codec<?> getCodec(Class<?> type) {
    try {
      var derivation = new CodecDerivation();
      Codec<?> codec = derivation.deriveDeclared(type);
      FINISHED_CODECS.putAll(derivation.codecsByType);
      return codec;
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot derive a codec for " + type, exception);
    }
  }

  @SuppressWarnings("unchecked")
  private Codec<Object> deriveDeclared(Class<?> type) throws ReflectiveOperationException {
    Codec<?> existing = codecsByType.getOrDefault(type, FINISHED_CODECS.get(type));
    if (existing != null) {
      return (Codec<Object>) existing;
    }
    var forwarder = new ForwardingCodec();
    codecsByType.put(type, forwarder);
    var codec = (Codec<Object>) (type.isRecord() ? deriveRecord(type) : deriveNonRecord(type));
    forwarder.setTarget(codec);
    codecsByType.put(type, codec);
    return codec;
  }

  private Codec<?> deriveRecord(Class<?> type) throws ReflectiveOperationException {
    var layouts = new ArrayList<Layout>();
    for (RecordComponent component : type.getRecordComponents()) {
      layouts.add(deriveComponent(component));
    }
    return CodecGenerator.generateRecordCodec(type, layouts);
  }

  private Layout deriveComponent(RecordComponent component) throws ReflectiveOperationException {
    Layout layout = deriveLayout(component.getAnnotatedType());
    if (!component.isAnnotationPresent(Since.class)) {
      return layout;
    }
    String name = component.getDeclaringRecord().getName() + "." + component.getName();
    if (layout instanceof Layout.Delegate(Codec<?> codec)
        && !(codec instanceof EnumCodec enumCodec
            ? enumCodec.hasTag(0)
            : ContainerCodecs.class.equals(codec.getClass().getEnclosingClass()))) {
      throw new IllegalArgumentException(
          name + " has no value in older data, so it must be @Nullable");
    }
    return new Layout.AddedComponent(layout, getFirstVersion(component), name);
  }

  private Codec<?> deriveNonRecord(Class<?> type) throws ReflectiveOperationException {
    Layout scalar = Layout.findScalar(type);
    if (scalar != null) {
      return CodecGenerator.generateValueCodec(scalar);
    } else if (type == int[].class) {
      return new ContainerCodecs.IntArrayCodec();
    } else if (type == long[].class) {
      return new ContainerCodecs.LongArrayCodec();
    } else if (type.isEnum()) {
      return deriveEnum(type);
    } else if (type.isSealed()) {
      return deriveSealed(type);
    }
    Field field = type.getDeclaredField("CODEC");
    field.setAccessible(true);
    return (Codec<?>) requireNonNull(field.get(null), () -> field + " is not initialized");
  }

  private Codec<Object> deriveSealed(Class<?> type) throws ReflectiveOperationException {
    var alternativeTypes = new ArrayList<Class<?>>();
    collectAlternatives(type, alternativeTypes);
    var alternatives = new ArrayList<CodecGenerator.Alternative>();
    for (var entry : indexByTag(type, alternativeTypes).entrySet()) {
      Class<?> alternative = entry.getValue();
      Layout layout = new Layout.Delegate(deriveDeclared(alternative));
      if (alternative.isAnnotationPresent(Since.class)) {
        layout =
            new Layout.AddedAlternative(
                layout, getFirstVersion(alternative), alternative.getName());
      }
      alternatives.add(new CodecGenerator.Alternative(entry.getKey(), alternative, layout));
    }
    return CodecGenerator.generateSealedCodec(type, alternatives);
  }

  private static EnumCodec deriveEnum(Class<?> type) throws IllegalAccessException {
    List<Field> constants =
        Arrays.stream(type.getDeclaredFields()).filter(Field::isEnumConstant).toList();
    return new EnumCodec(type, indexByTag(type, constants));
  }

  private static <T extends AnnotatedElement> SortedMap<Integer, T> indexByTag(
      Class<?> type, List<T> elements) {
    var elementsByTag = new TreeMap<Integer, T>();
    for (T element : elements) {
      Tag annotation = element.getAnnotation(Tag.class);
      if (annotation == null) {
        throw new IllegalArgumentException(element + " has no @Tag");
      }
      int tag = annotation.value();
      if (tag < 0 || tag >= TAG_COUNT || elementsByTag.put(tag, element) != null) {
        throw new IllegalArgumentException(
            "tag=%d of %s is out of range or not unique in %s".formatted(tag, element, type));
      }
    }
    return elementsByTag;
  }

  static int getFirstVersion(AnnotatedElement element) {
    Since annotation = element.getAnnotation(Since.class);
    return annotation == null ? 1 : annotation.value();
  }

  private static void collectAlternatives(Class<?> type, List<Class<?>> alternatives) {
    for (Class<?> permitted : type.getPermittedSubclasses()) {
      if (permitted.isInterface() && permitted.isSealed()) {
        collectAlternatives(permitted, alternatives);
      } else if (!alternatives.contains(permitted)) {
        alternatives.add(permitted);
      }
    }
  }

  /** Derives the layout of a component or a type argument. */
  private Layout deriveLayout(AnnotatedType use) throws ReflectiveOperationException {
    Layout layout =
        use instanceof AnnotatedParameterizedType parameterized && !getRawType(use).isSealed()
            ? deriveContainer(parameterized)
            : Layout.findScalar(getRawType(use));
    if (layout == null) {
      layout = new Layout.Delegate(deriveDeclared(getRawType(use)));
    }
    return use.isAnnotationPresent(Nullable.class) ? new Layout.NullableOf(layout) : layout;
  }

  private Layout deriveContainer(AnnotatedParameterizedType use)
      throws ReflectiveOperationException {
    Class<?> type = getRawType(use);
    AnnotatedType[] arguments = use.getAnnotatedActualTypeArguments();
    Layout element = deriveLayout(arguments[0]);
    Comparator<Object> order =
        getRawType(arguments[0]) == byte[].class
            ? (left, right) -> Arrays.compareUnsigned((byte[]) left, (byte[]) right)
            : null;
    if (type == List.class) {
      return new Layout.ListOf(element);
    } else if (type == SortedSet.class || type == NavigableSet.class) {
      return new Layout.Delegate(
          new ContainerCodecs.SetCodec(CodecGenerator.generateValueCodec(element), order));
    } else if (type == SortedMap.class || type == NavigableMap.class) {
      return new Layout.Delegate(
          new ContainerCodecs.MapCodec(
              CodecGenerator.generateValueCodec(element),
              CodecGenerator.generateValueCodec(deriveLayout(arguments[1])),
              order));
    }
    throw new IllegalArgumentException("unsupported generic type " + use);
  }

  private static Class<?> getRawType(AnnotatedType use) {
    return switch (use.getType()) {
      case Class<?> type -> type;
      case ParameterizedType type -> (Class<?>) type.getRawType();
      default -> throw new IllegalArgumentException("unsupported type " + use);
    };
  }
}
