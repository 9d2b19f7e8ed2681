package io.kindb.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ImmediateExitTest {
  /** Registers {@code abort} as a static destructor, and halts as a node does. */
  public static final class HaltingProcess {
    private HaltingProcess() {}

    @SuppressWarnings("restricted")
    public static void main(String[] arguments) throws Throwable {
      SymbolLookup library = Linker.nativeLinker().defaultLookup();
      Linker.nativeLinker()
          .downcallHandle(
              library.findOrThrow("__cxa_atexit"),
              FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS))
          .invoke(library.findOrThrow("abort"), MemorySegment.NULL, MemorySegment.NULL);
      new ProcessLifecycle().halt(new IllegalStateException("a failed write"), () -> {});
    }
  }

  @Test
  void haltRunsNoStaticDestructor() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HaltingProcess.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).isEqualTo(70);
  }
}
