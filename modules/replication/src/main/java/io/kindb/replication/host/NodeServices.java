package io.kindb.replication.host;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.StateMachine;
import io.kindb.replication.snapshot.CatchUpThrottle;
import io.kindb.replication.snapshot.DiskReservations;
import io.kindb.replication.store.DivergenceMarkers;
import io.kindb.replication.store.StoreIdentity;
import io.kindb.replication.wal.WriteAheadLog;
import io.kindb.runtime.NodeRuntime;
import io.kindb.storage.Storage;
import java.util.function.Consumer;

/** What the event loops of one node share. Thread-safe. */
public record NodeServices(
    NodeRuntime runtime,
    Storage storage,
    ReplicationOptions options,
    WriteAheadLog wal,
    StoreIdentity identity,
    DivergenceMarkers divergenceMarkers,
    CatchUpThrottle catchUpThrottle,
    DiskReservations diskReservations,
    StateMachine.Factory stateMachineFactory,
    Consumer<InvalidStoreException> invalidStoreListener) {

  /** Reports a corrupt store to the listener, and rethrows any other failure. */
  void reportFailure(RuntimeException failure) {
    if (!(failure instanceof InvalidStoreException invalidStore)) {
      throw failure;
    }
    invalidStoreListener.accept(invalidStore);
  }
}
