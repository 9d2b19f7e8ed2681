package io.kindb.server.process;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WarmUpTest {
  private static final double BUSY_RATE = 10_000;

  private final Path dataDirectory;

  WarmUpTest(@TempDir Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  @Test
  void onlyANodeOfABusyClusterWarmsUp() {
    assertThat(
            new WarmUp(createOptions(20, NodeTls.Mode.OFF), () -> BUSY_RATE, () -> false)
                .isNeeded())
        .isTrue();
    assertThat(new WarmUp(createOptions(20, NodeTls.Mode.OFF), () -> 100, () -> false).isNeeded())
        .isFalse();
    assertThat(
            new WarmUp(createOptions(20, NodeTls.Mode.OFF), () -> BUSY_RATE, () -> true).isNeeded())
        .isFalse();
    assertThat(
            new WarmUp(createOptions(0, NodeTls.Mode.OFF), () -> BUSY_RATE, () -> false).isNeeded())
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"OFF", "ON"})
  void workloadRunsUntilThePeersStopServingAndLeavesNoFile(NodeTls.Mode tlsMode) {
    var warmUp = new AtomicReference<WarmUp>();
    warmUp.set(
        new WarmUp(
            createOptions(600, tlsMode),
            () -> requireNonNull(warmUp.get()).getRoundCount() < 120 ? BUSY_RATE : 0,
            () -> false));

    requireNonNull(warmUp.get()).runToEnd();

    assertThat(requireNonNull(warmUp.get()).getRoundCount()).isBetween(120L, 999L);
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void startDeletesTheFilesOfAnInterruptedWarmUp() {
    DataDirectory.open(dataDirectory).close();
    Path scratchDirectory = dataDirectory.resolve(DataDirectory.SCRATCH_DIRECTORY_NAME);
    DataDirectory.open(scratchDirectory.resolve("node0")).close();

    DataDirectory.open(dataDirectory).close();

    assertThat(scratchDirectory).doesNotExist();
  }

  private ServerOptions createOptions(int timeoutSeconds, NodeTls.Mode tlsMode) {
    ServerOptions base =
        ServerOptionsTest.createOptions(
            "127.0.0.1", new Credentials(Secret.create(""), Secret.create("")));
    return new ServerOptions(
        dataDirectory,
        base.advertisedAddress(),
        base.listenAddress(),
        base.control(),
        base.budget(),
        base.threadPlacement(),
        base.credentials(),
        new NodeTls(tlsMode, null),
        Duration.ofSeconds(timeoutSeconds));
  }
}
