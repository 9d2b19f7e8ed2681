package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  @ParameterizedTest
  @CsvSource({"db1:6000, db1, 6000", "db1, db1, 5433", "'[::1]:6000', ::1, 6000"})
  void parsesAddresses(String text, String host, int port) {
    assertThat(new Arguments.AddressConverter().convert(text))
        .isEqualTo(new NodeAddress(host, port));
  }
}
