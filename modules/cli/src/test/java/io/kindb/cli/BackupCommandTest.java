package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupCommandTest {
  @Test
  void stopTimesOut() throws InterruptedException {
    String url = "file:///backup";
    var delayed = new BackupResponse.Status(url, true, List.of(), true, "no index", false, true, 0);
    var stopped = new BackupResponse.Status(url, false, List.of(), false, null, false, false, 0);

    BackupResponse.Status status =
        new BackupCommand.Stop().awaitStop(_ -> stopped, delayed, Duration.ZERO);

    assertThat(status).isEqualTo(delayed);
  }

  @Test
  void stopIsRepeatedIfItIsCancelled() throws InterruptedException {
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
            Duration.ZERO);

    assertThat(commands).containsExactly(new BackupRequest.Stop());
  }
}
