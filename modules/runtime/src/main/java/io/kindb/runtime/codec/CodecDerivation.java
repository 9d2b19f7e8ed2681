package io.kindb.runtime.codec;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Codec;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Walks a type declaration and builds its codec. */
public final class CodecDerivation {
  private static final int TAG_COUNT = 256;

  /** The JVM compiles each derived handle anew, and a simulation starts thousands of nodes. */
  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return deriveCodec(type);
        }
      };

  /** The declared types of this derivation, including those whose components are being visited. */
  private final Map<Class<?>, Codec<Object>> codecsByType = new HashMap<>();

  /** The types that are completely derived. Their handles are inlined into those of their users. */
  private final Map<Class<?>, Handles> handlesByType = new HashMap<>();

  private CodecDerivation() {}

  public static Codec<?> getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static Codec<?> deriveCodec(Class<?> type) {
    try {
      return new CodecDerivation().deriveDeclared(type);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot derive a codec for " + type, exception);
    }
  }

  private Codec<Object> deriveDeclared(Class<?> type) throws ReflectiveOperationException {
    Codec<Object> existing = codecsByType.get(type);
    if (existing != null) {
      return existing;
    }
    var codec = new HandleCodec();
    codecsByType.put(type, codec);
    Handles handles = type.isRecord() ? deriveRecord(type) : deriveNonRecord(type);
    codec.setHandles(handles);
    handlesByType.put(type, handles);
    return codec;
  }

  private Handles deriveRecord(Class<?> type) throws ReflectiveOperationException {
    var componentHandles = new ArrayList<Handles>();
    for (RecordComponent component : type.getRecordComponents()) {
      componentHandles.add(deriveUse(component.getAnnotatedType()));
    }
    return Handles.composeRecord(type, componentHandles);
  }

  private Handles deriveNonRecord(Class<?> type) throws ReflectiveOperationException {
    Handles scalar = Handles.findScalar(type);
    if (scalar != null) {
      return scalar;
    }
    Codec<?> codec;
    if (type == int[].class) {
      codec = new ContainerCodecs.IntArrayCodec();
    } else if (type == long[].class) {
      codec = new ContainerCodecs.LongArrayCodec();
    } else if (type.isEnum()) {
      codec = new ChoiceCodecs.EnumCodec(type.getEnumConstants());
    } else if (type.isSealed()) {
      codec = deriveSealed(type);
    } else {
      Field field = type.getDeclaredField("CODEC");
      field.setAccessible(true);
      codec = (Codec<?>) requireNonNull(field.get(null), () -> field + " is not initialized");
    }
    return Handles.fromCodec(codec, type);
  }

  private Codec<Object> deriveSealed(Class<?> type) throws ReflectiveOperationException {
    var alternatives = new ArrayList<Class<?>>();
    collectAlternatives(type, alternatives);
    var codecsByTag = new ArrayList<@Nullable Codec<Object>>(Collections.nCopies(TAG_COUNT, null));
    for (Class<?> alternative : alternatives) {
      int tag = ChoiceCodecs.getTag(alternative);
      if (tag < 0
          || tag >= TAG_COUNT
          || codecsByTag.set(tag, deriveDeclared(alternative)) != null) {
        throw new IllegalArgumentException(
            "tag=%d of %s is out of range or not unique in %s".formatted(tag, alternative, type));
      }
    }
    return new ChoiceCodecs.SealedCodec(type, codecsByTag);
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

  /** Derives the handles of a component or a type argument. */
  private Handles deriveUse(AnnotatedType use) throws ReflectiveOperationException {
    Class<?> type = getRawType(use);
    Codec<Object> codec = deriveUseCodec(use);
    Handles inlined = use.isAnnotationPresent(Nullable.class) ? null : handlesByType.get(type);
    return inlined != null ? inlined : Handles.fromCodec(codec, type);
  }

  @SuppressWarnings("unchecked")
  private Codec<Object> deriveUseCodec(AnnotatedType use) throws ReflectiveOperationException {
    Codec<Object> codec =
        use instanceof AnnotatedParameterizedType parameterized
            ? (Codec<Object>) deriveContainer(parameterized)
            : deriveDeclared(getRawType(use));
    return use.isAnnotationPresent(Nullable.class) ? new ChoiceCodecs.NullableCodec(codec) : codec;
  }

  private Codec<?> deriveContainer(AnnotatedParameterizedType use)
      throws ReflectiveOperationException {
    Class<?> type = getRawType(use);
    AnnotatedType[] arguments = use.getAnnotatedActualTypeArguments();
    Codec<Object> elementCodec = deriveUseCodec(arguments[0]);
    Comparator<Object> order =
        getRawType(arguments[0]) == byte[].class
            ? (left, right) -> Arrays.compareUnsigned((byte[]) left, (byte[]) right)
            : null;
    if (type == List.class) {
      return new ContainerCodecs.CollectionCodec(elementCodec, ArrayList::new);
    } else if (type == SortedSet.class || type == NavigableSet.class) {
      return new ContainerCodecs.CollectionCodec(elementCodec, _ -> new TreeSet<>(order));
    } else if (type == SortedMap.class || type == NavigableMap.class) {
      return new ContainerCodecs.MapCodec(elementCodec, deriveUseCodec(arguments[1]), order);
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
