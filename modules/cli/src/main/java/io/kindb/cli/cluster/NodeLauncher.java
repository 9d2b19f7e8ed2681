package io.kindb.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.kindb.server.process.ResourceBudget;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a node in a new JVM, with the class path and the options that bin/kindb uses. */
final class NodeLauncher {
  private static final String MAIN_CLASS_NAME = "io.kindb.cli.Main";
  private static final Pattern TOOLS_JAR = Pattern.compile(".*/tools/[^/]*\\.jar");
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** Huge pages speed up RocksDB's memory, but round up its size. */
  private static final long MIN_MEMORY_BYTES_FOR_HUGE_PAGES = 1L << 30;

  private NodeLauncher() {}

  static Process launch(ResourceBudget budget, List<String> arguments, Path logFile)
      throws IOException {
    var command = new ArrayList<String>();
    if (Files.isExecutable(SETSID)) {
      // In its own session, the node receives no signals from the terminal.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(createJvmOptions(budget));
    command.add(MAIN_CLASS_NAME);
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    Map<String, String> environment = builder.environment();
    environment.keySet().removeAll(List.of("KINDB_PASSWORD", "KINDB_CLUSTER_SECRET"));
    environment.putIfAbsent("MALLOC_ARENA_MAX", "4");
    if (budget.memoryBytes() >= MIN_MEMORY_BYTES_FOR_HUGE_PAGES) {
      environment.putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    }
    // As an argument, the class path could exceed what ProcessHandle.Info reports.
    environment.put("CLASSPATH", getNodeClassPath());
    Process process = builder.start();
    process.getOutputStream().close();
    return process;
  }

  /** Returns this JVM's class path without the jars of the {@code tools} directory. */
  private static String getNodeClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !TOOLS_JAR.matcher(entry).matches())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static List<String> createJvmOptions(ResourceBudget budget) throws IOException {
    var options = new ArrayList<String>();
    try (InputStream resource =
        requireNonNull(NodeLauncher.class.getResourceAsStream("/node-jvm.options"))) {
      new String(resource.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(options::add);
    }
    options.add("-XX:MaxRAM=" + budget.memoryBytes());
    // Sizes the compiler's and the collector's thread pools for the node's share of the machine.
    options.add(
        "-XX:ActiveProcessorCount="
            + Math.min(2 * budget.loopCount(), Runtime.getRuntime().availableProcessors()));
    options.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    Stream.of(System.getenv().getOrDefault("KINDB_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
