package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.store.CheckpointStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingStorageTest {
  @Test
  void failedStartCreatesNoStorage(@TempDir Path root) {
    ServerOptions options =
        ServerOptionsTest.createOptions(
            "127.0.0.1", new Credentials(Secret.create(""), Secret.create("")));
    try (DataDirectory directory = DataDirectory.open(root)) {
      CheckpointStore.publishReplayPosition(directory.getDisk(), 100);

      assertThatThrownBy(() -> new Server(options, directory, Assertions::fail).close())
          .isInstanceOf(InvalidStoreException.class)
          .hasMessage("storage has the checkpoint at position=0, expected position=100");
      assertThat(directory.getStoragePath()).doesNotExist();
    }
  }
}
