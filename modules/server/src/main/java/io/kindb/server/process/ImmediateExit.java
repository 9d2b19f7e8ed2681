package io.kindb.server.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Ends a process whose store is open, through the C library's {@code _exit}. {@link Runtime#halt}
 * runs RocksDB's static destructors, which wait for ever for a background thread that has called
 * into the stopped JVM.
 */
final class ImmediateExit {
  /** It is linked in advance, since the heap may be exhausted at the exit. */
  @SuppressWarnings("restricted")
  private final MethodHandle exitFunction =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("_exit"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  void exitProcess(int status) {
    try {
      exitFunction.invokeExact(status);
    } catch (Throwable _) {
      Runtime.getRuntime().halt(status);
    }
  }
}
