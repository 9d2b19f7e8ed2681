package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupCommandTest {
  /** Cluster version 5 has no CancelStop, so its stop completes when the destination returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopTimesOutOnlyIfItCanBeCancelled(boolean hasOptions) throws InterruptedException {
    String url = "file:///backup";
    var delayed =
        new BackupResponse.Status(url, true, List.of(), true, "no index", false, hasOptions, 0);
    var stopped = new BackupResponse.Status(url, false, List.of(), false, null, false, false, 0);

    BackupResponse.Status status =
        new BackupCommand.Stop().awaitStop(_ -> stopped, delayed, hasOptions, Duration.ZERO);

    assertThat(status).isEqualTo(hasOptions ? delayed : stopped);
  }

  @Test
  void stopIsRepeatedIfItIsCancelledAfterAnUpgrade() throws InterruptedException {
    String url = "file:///backup";
    var cancelled = new BackupResponse.Status(url, true, List.of(), true, null, true, false, 60);
    var stopped = new BackupResponse.Status(url, false, List.of(), false, null, true, false, 60);
    var commands = new ArrayList<BackupRequest.Command>();

    new BackupCommand.Stop()
        .awaitStop(
            command -> {
              commands.add(command);
              return stopped;
            },
            cancelled,
            /* hasOptions= */ false,
            Duration.ZERO);

    assertThat(commands).containsExactly(new BackupRequest.Stop());
  }
}
