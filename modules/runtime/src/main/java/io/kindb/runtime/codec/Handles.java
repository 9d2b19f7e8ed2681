package io.kindb.runtime.codec;

import static java.lang.invoke.MethodType.methodType;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A codec as a pair of method handles, which compose without boxing.
 *
 * @param writer has the type {@code (ByteWriter, T) void}
 * @param reader has the type {@code (ByteReader) T}
 */
record Handles(MethodHandle writer, MethodHandle reader) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** Returns the handles of a primitive, a boxed primitive, a string or a byte array, else null. */
  static @Nullable Handles findScalar(Class<?> type) throws ReflectiveOperationException {
    Class<?> unboxed = methodType(type).unwrap().returnType();
    Handles handles =
        switch (unboxed.getTypeName()) {
          case "boolean" -> findMethods("Boolean", boolean.class);
          case "byte" -> findMethods("Byte", int.class);
          case "int" -> findMethods("VarInt", int.class);
          case "long" -> findMethods("VarLong", long.class);
          case "double" -> findMethods("Double", double.class);
          case "java.lang.String" -> findMethods("String", String.class);
          case "byte[]" -> findMethods("Bytes", byte[].class);
          default -> null;
        };
    return handles == null ? null : handles.cast(unboxed).cast(type);
  }

  static Handles fromCodec(Codec<?> codec, Class<?> type) throws ReflectiveOperationException {
    return new Handles(
            LOOKUP
                .findVirtual(
                    Codec.class, "write", methodType(void.class, ByteWriter.class, Object.class))
                .bindTo(codec),
            LOOKUP
                .findVirtual(Codec.class, "read", methodType(Object.class, ByteReader.class))
                .bindTo(codec))
        .cast(type);
  }

  /** Composes the handles of a record from {@code componentHandles}, in declaration order. */
  static Handles composeRecord(Class<?> type, List<Handles> componentHandles)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, LOOKUP);
    MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteWriter.class, type));
    MethodHandle reader = lookup.findConstructor(type, methodType(void.class, componentTypes));
    reader = MethodHandles.dropArguments(reader, components.length, ByteReader.class);
    // A folded handle runs before its target, so the last component is folded first.
    for (int i = components.length - 1; i >= 0; i--) {
      Handles component = componentHandles.get(i);
      MethodHandle accessor = lookup.unreflect(components[i].getAccessor());
      writer =
          MethodHandles.foldArguments(
              writer, MethodHandles.filterArguments(component.writer, 1, accessor));
      reader = MethodHandles.foldArguments(reader, i, component.reader);
    }
    return new Handles(writer, reader);
  }

  Handles cast(Class<?> type) {
    return new Handles(
        MethodHandles.explicitCastArguments(writer, methodType(void.class, ByteWriter.class, type)),
        MethodHandles.explicitCastArguments(reader, methodType(type, ByteReader.class)));
  }

  private static Handles findMethods(String suffix, Class<?> type)
      throws ReflectiveOperationException {
    return new Handles(
        LOOKUP.findVirtual(ByteWriter.class, "write" + suffix, methodType(void.class, type)),
        LOOKUP.findVirtual(ByteReader.class, "read" + suffix, methodType(type)));
  }
}
