package io.kindb.simulator.runtime;

import io.kindb.storage.Storage;
import io.kindb.storage.rocksdb.RocksStorage;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class RocksStorageTest extends StorageContractTest {
  @TempDir private Path directory;

  @Override
  protected Storage openStorage(SimulatedProcess process) {
    return RocksStorage.open(directory, 32 << 20, 2);
  }
}
