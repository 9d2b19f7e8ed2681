package io.kindb.simulator.codec;

import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.PreparedContent;
import io.kindb.partition.state.RowLock;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates random values of message types by reflection, so that new messages are covered too. */
record RandomValues(RandomGenerator random) {
  private static final int MAX_DEPTH = 6;

  <T> T generateValue(Class<T> type) {
    return type.cast(generateValue(type, 0));
  }

  private Object generateValue(Type type, int depth) {
    if (type instanceof ParameterizedType container) {
      return ((Class<?>) container.getRawType()).isSealed()
          ? generateValue(container.getRawType(), depth)
          : generateContainer(container, depth + 1);
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass.isArray()) {
      Object array = Array.newInstance(valueClass.componentType(), random.nextInt(5));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, generateValue(valueClass.componentType(), depth));
      }
      return array;
    }
    if (valueClass == PreparedContent.class) {
      var content =
          PreparedContent.of(
              (Mutation) generateValue(Mutation.class, depth),
              List.of((RowLock) generateValue(RowLock.class, depth)));
      // A replica that decodes it keeps the encoded form.
      return PreparedContent.CODEC.decode(PreparedContent.CODEC.encode(content));
    }
    if (valueClass.isEnum()) {
      return drawElement(valueClass.getEnumConstants());
    }
    if (valueClass.isSealed()) {
      return generateValue(drawElement(valueClass.getPermittedSubclasses()), depth);
    }
    return valueClass.isRecord()
        ? generateRecord(valueClass, depth + 1)
        : generateScalar(valueClass);
  }

  private Object generateContainer(ParameterizedType type, int depth) {
    Type[] arguments = type.getActualTypeArguments();
    List<Object> elements =
        Stream.generate(() -> generateValue(arguments[0], depth))
            .limit(depth > MAX_DEPTH ? 0 : random.nextInt(4))
            .toList();
    if (type.getRawType().equals(List.class)) {
      return elements;
    }
    if (arguments.length == 1) {
      return new TreeSet<>(elements);
    }
    var map = new TreeMap<>();
    elements.forEach(key -> map.put(key, generateValue(arguments[1], depth)));
    return map;
  }

  private Object generateRecord(Class<?> type, int depth) {
    RecordComponent[] components = type.getRecordComponents();
    @Nullable Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      boolean isNull =
          components[index].getAnnotatedType().isAnnotationPresent(Nullable.class)
              && random.nextBoolean();
      arguments[index] = isNull ? null : generateValue(components[index].getGenericType(), depth);
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot construct type=" + type, exception);
    }
  }

  /** The shift makes every length of a variable-length integer likely, in both signs. */
  private Object generateScalar(Class<?> type) {
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> Boolean.valueOf(bits < 0);
      case "byte" -> Byte.valueOf((byte) bits);
      case "int", "Integer" -> Integer.valueOf((int) bits);
      case "long", "Long" -> Long.valueOf(bits);
      case "double", "Double" -> Double.valueOf(random.nextDouble());
      case "String" -> "aé😀".repeat(random.nextInt(3));
      default -> throw new IllegalArgumentException("cannot generate type=" + type);
    };
  }

  private <T> T drawElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
