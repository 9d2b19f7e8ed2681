package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster                                   | 2 | Missing required subcommand
          cluster start --dir DIR --nodes 0         | 2 | --nodes must be between 1 and 1000, but is 0
          cluster start --dir DIR --memory 64M      | 2 | a node needs at least 512M
          cluster start --dir DIR --memory lots     | 2 | expected a size such as 512M or 4G
          cluster status --dir DIR                  | 1 | there is no cluster in
          init --host 127.0.0.1:99999               | 2 | expected HOST:PORT
          init --partitions 0                       | 2 | --partitions must be between
          node --data-dir DIR --password-file DIR/x | 1 | cannot read
          node --data-dir DIR --cpus abc            | 2 | --cpus needs numbers
          node --data-dir DIR --loops 2 --cpus 0    | 2 | need at least 3 distinct CPUs
          node --data-dir DIR --tls-cert-file DIR/x | 2 | must be given together
          node --data-dir DIR --advertise 0.0.0.0   | 2 | --advertise needs an address
          configure                                 | 2 | no setting was given
          """)
  void explainsInvalidArguments(String commandLine, int exitStatus, String message) {
    TestCluster.Result result =
        TestCluster.runCommand(
            Stream.of(commandLine.split(" "))
                .map(word -> word.replace("DIR", directory.toString()))
                .toArray());
    assertThat(result.output()).contains(message).doesNotContain("\tat ");
    assertThat(result.exitStatus()).isEqualTo(exitStatus);
  }

  @Test
  void refusesADataDirectoryWithOtherFiles() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "");
    assertThat(TestCluster.runCommand("node", "--data-dir", directory).output())
        .contains("neither empty nor a KinDB data directory");
  }

  /** The shell sets the variable, because this JVM would encode its value in its own locale. */
  @ParameterizedTest
  @CsvSource({
    "C, KINDB_PASSWORD, \\321\\217",
    "C, KINDB_CLUSTER_SECRET, \\321\\217",
    "C.UTF-8, KINDB_PASSWORD, \\377"
  })
  void refusesASecretThatTheLocaleCannotDecode(String locale, String name, String octalBytes)
      throws Exception {
    Files.writeString(directory.resolve("notes.txt"), "");
    String output =
        Programs.runProgram(
            List.of(
                "sh",
                "-c",
                "LC_ALL=%s %s=$(printf '%s') \"$@\"; echo status=$?"
                    .formatted(locale, name, octalBytes),
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--data-dir=" + directory));

    assertThat(output).contains(name + " must be ASCII", "status=2");
  }

  @ParameterizedTest
  @CsvSource({"db1:6000, db1, 6000", "db1, db1, 5433", "'[::1]:6000', ::1, 6000"})
  void parsesAddresses(String text, String host, int port) {
    assertThat(new Arguments.AddressConverter().convert(text))
        .isEqualTo(new NodeAddress(host, port));
  }
}
