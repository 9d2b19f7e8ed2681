package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs external programs, which must succeed, and returns what they wrote to both streams. */
final class Programs {
  private Programs() {}

  static String runProgram(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  /** Copies a directory of the test resources below {@code parent}, and returns the copy. */
  static Path copyProject(String name, Path parent) throws IOException, InterruptedException {
    Path source = Path.of("src/test/resources", name);
    runProgram(List.of("cp", "-R", source.toString(), parent.toString()));
    return parent.resolve(source.getFileName());
  }

  /** Copies a test resource with a package.json below {@code parent}, and installs its packages. */
  static Path installNodeProject(String name, Path parent)
      throws IOException, InterruptedException {
    Path project = copyProject(name, parent);
    runProgram(
        List.of(
            "npm",
            "install",
            "--prefix",
            project.toString(),
            "--prefer-offline",
            "--ignore-scripts",
            "--no-audit"));
    return project;
  }

  /** Runs a libpq program against the database {@code kindb} at {@code address}. */
  static String runClient(NodeAddress address, String... command)
      throws IOException, InterruptedException {
    var arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        List.of(
            "-h", address.host(), "-p", String.valueOf(address.port()), "-U", "kindb", "kindb"));
    return runProgram(arguments);
  }
}
