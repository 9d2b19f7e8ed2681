package io.kindb.runtime.codec;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.invoke.MethodType.methodType;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of one component, as bytecode within a method of a generated codec. */
sealed interface Layout {
  /** Emits code that pops a value and writes it. */
  void emitWrite(CodecMethod method);

  /** Emits code that reads a value and pushes it. The stack is otherwise left as it is. */
  void emitRead(CodecMethod method);

  /** Returns the layout of a primitive, a boxed primitive, a string or a byte array, else null. */
  static @Nullable Layout findScalar(Class<?> type) {
    Class<?> unboxed = methodType(type).unwrap().returnType();
    Layout layout =
        switch (unboxed.getTypeName()) {
          case "boolean" -> new Scalar("Boolean", boolean.class, unboxed);
          case "byte" -> new Scalar("Byte", int.class, unboxed);
          case "int" -> new Scalar("VarInt", int.class, unboxed);
          case "long" -> new Scalar("VarLong", long.class, unboxed);
          case "double" -> new Scalar("Double", double.class, unboxed);
          case "java.lang.String" -> new Scalar("String", String.class, unboxed);
          case "byte[]" -> new Scalar("Bytes", byte[].class, unboxed);
          default -> null;
        };
    return layout == null || unboxed == type ? layout : new Boxed(layout, type, unboxed);
  }

  /**
   * A value that the writer and the reader have a method for, which takes {@code parameterType}.
   */
  record Scalar(String methodSuffix, Class<?> parameterType, Class<?> type) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      if (!type.isPrimitive()) {
        method.emitCast(type);
      }
      method.emitBufferBelowValue(TypeKind.from(type));
      method.emitCall(ByteWriter.class, "write" + methodSuffix, void.class, parameterType);
    }

    @Override
    public void emitRead(CodecMethod method) {
      method.emitBuffer();
      method.emitCall(ByteReader.class, "read" + methodSuffix, parameterType);
      if (type == byte.class) {
        method.code().i2b();
      }
    }
  }

  record Boxed(Layout primitive, Class<?> type, Class<?> primitiveType) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      method.emitCast(type);
      method.emitCall(type, primitiveType.getName() + "Value", primitiveType);
      primitive.emitWrite(method);
    }

    @Override
    public void emitRead(CodecMethod method) {
      primitive.emitRead(method);
      method
          .code()
          .invokestatic(
              CodecMethod.describeClass(type),
              "valueOf",
              CodecMethod.describeMethod(type, primitiveType));
    }
  }

  /** A presence byte, then the value unless it is null. */
  record NullableOf(Layout value) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      CodeBuilder code = method.code();
      int slot = method.emitStore(TypeKind.REFERENCE);
      Label absent = code.newLabel();
      Label end = code.newLabel();
      code.aload(slot).ifnull(absent);
      method.emitWriteByte(1);
      code.aload(slot);
      value.emitWrite(method);
      code.goto_(end).labelBinding(absent);
      method.emitWriteByte(0);
      code.labelBinding(end);
    }

    @Override
    public void emitRead(CodecMethod method) {
      CodeBuilder code = method.code();
      Label absent = code.newLabel();
      Label end = code.newLabel();
      method.emitBuffer();
      method.emitCall(ByteReader.class, "readBoolean", boolean.class);
      code.ifeq(absent);
      value.emitRead(method);
      code.goto_(end).labelBinding(absent).aconst_null().labelBinding(end);
    }
  }

  /** An element count, then the elements. */
  record ListOf(Layout element) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      CodeBuilder code = method.code();
      code.checkcast(CD_List);
      method.emitBufferBelowValue(TypeKind.REFERENCE);
      method.emitCall(ByteWriter.class, "beginList", Iterator.class, List.class);
      int iterator = method.emitStore(TypeKind.REFERENCE);
      Label end = code.newLabel();
      Label next = code.newBoundLabel();
      code.aload(iterator);
      method.emitCall(Iterator.class, "hasNext", boolean.class);
      code.ifeq(end).aload(iterator);
      method.emitCall(Iterator.class, "next", Object.class);
      element.emitWrite(method);
      code.goto_(next).labelBinding(end);
    }

    @Override
    public void emitRead(CodecMethod method) {
      CodeBuilder code = method.code();
      ClassDesc listType = CodecMethod.describeClass(ArrayList.class);
      method.emitBuffer();
      method.emitCall(ByteReader.class, "readCount", int.class);
      int remaining = method.emitStore(TypeKind.INT);
      code.new_(listType).dup().iload(remaining);
      code.invokespecial(listType, INIT_NAME, CodecMethod.describeMethod(void.class, int.class));
      int list = method.emitStore(TypeKind.REFERENCE);
      Label end = code.newLabel();
      Label next = code.newBoundLabel();
      code.iload(remaining).ifeq(end);
      element.emitRead(method);
      code.aload(list).swap();
      method.emitCall(ArrayList.class, "add", boolean.class, Object.class);
      code.pop().iinc(remaining, -1).goto_(next).labelBinding(end).aload(list);
    }
  }

  /** A component that is absent from versions before {@code firstVersion}. */
  record AddedComponent(Layout value, int firstVersion, String name) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      method.emitBuffer();
      method.emitCall(ByteWriter.class, "getSize", int.class);
      int startOffset = method.emitStore(TypeKind.INT);
      value.emitWrite(method);
      method.emitBuffer();
      method.code().iload(startOffset).loadConstant(firstVersion).loadConstant(name);
      method.emitCall(
          ByteWriter.class, "finishComponent", void.class, int.class, int.class, String.class);
    }

    @Override
    public void emitRead(CodecMethod method) {
      CodeBuilder code = method.code();
      method.emitBuffer();
      int reader = method.emitStore(TypeKind.REFERENCE);
      code.aload(reader).loadConstant(firstVersion);
      method.emitCall(ByteReader.class, "selectComponentReader", ByteReader.class, int.class);
      code.astore(code.parameterSlot(0));
      value.emitRead(method);
      code.aload(reader).astore(code.parameterSlot(0));
    }
  }

  /** An alternative that cannot be written in versions before {@code firstVersion}. */
  record AddedAlternative(Layout value, int firstVersion, String name) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      method.emitBuffer();
      method.code().loadConstant(firstVersion).loadConstant(name);
      method.emitCall(
          ByteWriter.class, "requireFormatVersion", void.class, int.class, Object.class);
      value.emitWrite(method);
    }

    @Override
    public void emitRead(CodecMethod method) {
      value.emitRead(method);
    }
  }

  /** A call of another codec, which is a constant and so can be inlined. */
  record Delegate(Codec<?> codec) implements Layout {
    @Override
    public void emitWrite(CodecMethod method) {
      method.emitConstant(codec, Codec.class);
      method.code().swap();
      method.emitBufferBelowValue(TypeKind.REFERENCE);
      method.emitCall(Codec.class, "write", void.class, ByteWriter.class, Object.class);
    }

    @Override
    public void emitRead(CodecMethod method) {
      method.emitConstant(codec, Codec.class);
      method.emitBuffer();
      method.emitCall(Codec.class, "read", Object.class, ByteReader.class);
    }
  }
}
