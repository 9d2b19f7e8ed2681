package io.kindb.runtime.codec;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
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
      layouts.add(deriveLayout(component.getAnnotatedType()));
    }
    return CodecGenerator.generateRecordCodec(type, layouts);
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
      return new EnumCodec(type.getEnumConstants());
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
    var alternatives = new TreeMap<Integer, CodecGenerator.Alternative>();
    for (Class<?> alternative : alternativeTypes) {
      Tag annotation = alternative.getAnnotation(Tag.class);
      if (annotation == null) {
        throw new IllegalArgumentException(alternative + " has no @Tag");
      }
      int tag = annotation.value();
      if (tag < 0 || tag >= TAG_COUNT || alternatives.containsKey(tag)) {
        throw new IllegalArgumentException(
            "tag=%d of %s is out of range or not unique in %s".formatted(tag, alternative, type));
      }
      Layout layout = new Layout.Delegate(deriveDeclared(alternative));
      alternatives.put(tag, new CodecGenerator.Alternative(tag, alternative, layout));
    }
    return CodecGenerator.generateSealedCodec(type, List.copyOf(alternatives.values()));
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
        use instanceof AnnotatedParameterizedType parameterized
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
