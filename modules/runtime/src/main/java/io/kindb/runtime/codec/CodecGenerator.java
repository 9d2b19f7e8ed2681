package io.kindb.runtime.codec;

import static io.kindb.runtime.codec.CodecMethod.describeClass;
import static io.kindb.runtime.codec.CodecMethod.describeMethod;
import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Generates one class for each record and sealed interface, as a nestmate of that type. Every call
 * site in it has one target, as in a handwritten codec. See journal/design/transport.md.
 */
final class CodecGenerator {
  record Alternative(int tag, Class<?> type, Layout layout) {}

  private CodecGenerator() {}

  /** {@code layouts} are those of the components, in declaration order. */
  static Codec<Object> generateRecordCodec(Class<?> type, List<Layout> layouts)
      throws ReflectiveOperationException {
    return defineCodec(
        type,
        method -> emitRecordWrite(method, type, layouts),
        method -> emitRecordRead(method, type, layouts));
  }

  static Codec<Object> generateSealedCodec(Class<?> type, List<Alternative> alternatives)
      throws ReflectiveOperationException {
    return defineCodec(
        type,
        method -> emitSealedWrite(method, alternatives),
        method -> emitSealedRead(method, type, alternatives));
  }

  /** Returns a codec for a value that is not a component, so {@code layout} is not a primitive. */
  static Codec<Object> generateValueCodec(Layout layout) throws ReflectiveOperationException {
    return defineCodec(
        CodecGenerator.class,
        method -> {
          method.code().aload(method.code().parameterSlot(1));
          layout.emitWrite(method);
          method.code().return_();
        },
        method -> {
          layout.emitRead(method);
          method.code().areturn();
        });
  }

  private static void emitRecordWrite(CodecMethod method, Class<?> type, List<Layout> layouts) {
    CodeBuilder code = method.code();
    RecordComponent[] components = type.getRecordComponents();
    code.aload(code.parameterSlot(1));
    method.emitCast(type);
    int recordSlot = method.emitStore(TypeKind.REFERENCE);
    for (int index = 0; index < components.length; index++) {
      code.aload(recordSlot);
      method.emitCall(type, components[index].getName(), components[index].getType());
      layouts.get(index).emitWrite(method);
    }
    code.return_();
  }

  private static void emitRecordRead(CodecMethod method, Class<?> type, List<Layout> layouts) {
    CodeBuilder code = method.code();
    Class<?>[] componentTypes =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    int[] slots = new int[componentTypes.length];
    for (int index = 0; index < slots.length; index++) {
      layouts.get(index).emitRead(method);
      if (!componentTypes[index].isPrimitive()) {
        method.emitCast(componentTypes[index]);
      }
      slots[index] = method.emitStore(TypeKind.from(componentTypes[index]));
    }
    code.new_(describeClass(type)).dup();
    for (int index = 0; index < slots.length; index++) {
      code.loadLocal(TypeKind.from(componentTypes[index]), slots[index]);
    }
    code.invokespecial(describeClass(type), INIT_NAME, describeMethod(void.class, componentTypes));
    code.areturn();
  }

  /** The last alternative needs no type test: its own codec casts the value. */
  private static void emitSealedWrite(CodecMethod method, List<Alternative> alternatives) {
    CodeBuilder code = method.code();
    int valueSlot = code.parameterSlot(1);
    for (Alternative alternative : alternatives) {
      Label next = code.newLabel();
      if (!alternative.equals(alternatives.getLast())) {
        code.aload(valueSlot).instanceOf(describeClass(alternative.type())).ifeq(next);
      }
      method.emitWriteByte(alternative.tag());
      code.aload(valueSlot);
      alternative.layout().emitWrite(method);
      code.return_().labelBinding(next);
    }
  }

  private static void emitSealedRead(
      CodecMethod method, Class<?> type, List<Alternative> alternatives) {
    CodeBuilder code = method.code();
    List<SwitchCase> cases =
        alternatives.stream()
            .map(alternative -> SwitchCase.of(alternative.tag(), code.newLabel()))
            .toList();
    Label unknown = code.newLabel();
    method.emitBuffer();
    method.emitCall(ByteReader.class, "readByte", int.class);
    int tagSlot = method.emitStore(TypeKind.INT);
    code.iload(tagSlot).lookupswitch(unknown, cases);
    for (int index = 0; index < cases.size(); index++) {
      code.labelBinding(cases.get(index).target());
      alternatives.get(index).layout().emitRead(method);
      code.areturn();
    }
    IntFunction<RuntimeException> errorFactory =
        tag -> new IllegalArgumentException("unknown tag=%d for %s".formatted(tag, type));
    code.labelBinding(unknown);
    method.emitConstant(errorFactory, IntFunction.class);
    code.iload(tagSlot);
    method.emitCall(IntFunction.class, "apply", Object.class, int.class);
    method.emitCast(RuntimeException.class);
    code.athrow();
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> defineCodec(
      Class<?> type, Consumer<CodecMethod> writeBody, Consumer<CodecMethod> readBody)
      throws ReflectiveOperationException {
    var constants = new ArrayList<Object>();
    byte[] classFile =
        ClassFile.of(
                ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofClassLoading(type.getClassLoader())))
            .build(
                ClassDesc.of(type.getName() + "$$Codec"),
                builder ->
                    builder
                        .withFlags(ACC_FINAL)
                        .withInterfaceSymbols(describeClass(Codec.class))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "write",
                            describeMethod(void.class, ByteWriter.class, Object.class),
                            ACC_PUBLIC,
                            code -> writeBody.accept(new CodecMethod(code, constants)))
                        .withMethodBody(
                            "read",
                            describeMethod(Object.class, ByteReader.class),
                            ACC_PUBLIC,
                            code -> readBody.accept(new CodecMethod(code, constants))));
    Class<?> codecClass =
        MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClassWithClassData(
                classFile,
                constants,
                /* initialize= */ true,
                MethodHandles.Lookup.ClassOption.NESTMATE)
            .lookupClass();
    var constructor = codecClass.getDeclaredConstructor();
    constructor.setAccessible(true);
    return (Codec<Object>) constructor.newInstance();
  }
}
