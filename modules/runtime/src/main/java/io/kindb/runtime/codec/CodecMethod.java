package io.kindb.runtime.codec;

import io.kindb.runtime.ByteWriter;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.List;

/**
 * The body of a generated {@code write} or {@code read} method. Its first parameter, the writer or
 * the reader, is called the buffer.
 *
 * @param constants the class data of the generated class
 */
record CodecMethod(CodeBuilder code, List<Object> constants) {
  static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  static MethodTypeDesc describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
    return MethodType.methodType(returnType, parameterTypes).describeConstable().orElseThrow();
  }

  void emitBuffer() {
    code.aload(code.parameterSlot(0));
  }

  /** Inserts the buffer below the top of the stack, which has the type {@code kind}. */
  void emitBufferBelowValue(TypeKind kind) {
    int slot = emitStore(kind);
    emitBuffer();
    code.loadLocal(kind, slot);
  }

  /** Pops a value into a new local variable, and returns its slot. */
  int emitStore(TypeKind kind) {
    int slot = code.allocateLocal(kind);
    code.storeLocal(kind, slot);
    return slot;
  }

  void emitCast(Class<?> type) {
    code.checkcast(describeClass(type));
  }

  void emitCall(Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
    MethodTypeDesc type = describeMethod(returnType, parameterTypes);
    if (owner.isInterface()) {
      code.invokeinterface(describeClass(owner), name, type);
    } else {
      code.invokevirtual(describeClass(owner), name, type);
    }
  }

  void emitWriteByte(int value) {
    emitBuffer();
    code.loadConstant(value);
    emitCall(ByteWriter.class, "writeByte", void.class, int.class);
  }

  void emitConstant(Object value, Class<?> type) {
    code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT,
            ConstantDescs.DEFAULT_NAME,
            describeClass(type),
            constants.size()));
    constants.add(value);
  }
}
