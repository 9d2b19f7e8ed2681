package io.kindb.backup.store;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stopping node abandon the calls to a destination that hangs. Neither a file system nor the
 * S3 client can be interrupted, so each call runs on a daemon thread. Thread-safe.
 */
public final class AbortableStores implements ObjectStore.Factory, AutoCloseable {
  private final ObjectStore.Factory stores;
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("backup-", 0).factory());
  private final Set<Runnable> abortActions = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  public AbortableStores(ObjectStore.Factory stores) {
    this.stores = stores;
  }

  @Override
  public ObjectStore openStore(String url) {
    ObjectStore store = runCall(() -> stores.openStore(url));
    return new ObjectStore() {
      @Override
      public void createDirectory(String directory) {
        runAction(() -> store.createDirectory(directory));
      }

      @Override
      public void putObject(String name, byte[] content) {
        runAction(() -> store.putObject(name, content));
      }

      @Override
      public byte @Nullable [] findObject(String name) {
        return AbortableStores.this.<byte @Nullable []>runCall(() -> store.findObject(name));
      }

      @Override
      public List<String> listNames(String directory) {
        return runCall(() -> store.listNames(directory));
      }

      @Override
      public void deleteTree(String name) {
        runAction(() -> store.deleteTree(name));
      }
    };
  }

  /** Fails the open and all later calls. An open write may still take effect, as after a crash. */
  @Override
  public void close() {
    isClosed = true;
    abortActions.forEach(Runnable::run);
  }

  private void runAction(Runnable action) {
    var _ =
        runCall(
            () -> {
              action.run();
              return Unit.VALUE;
            });
  }

  private <T extends @Nullable Object> T runCall(Supplier<T> operation) {
    var call = new CompletableFuture<T>();
    Runnable abortAction = () -> call.completeExceptionally(createClosedError());
    abortActions.add(abortAction);
    try {
      if (isClosed) {
        throw createClosedError();
      }
      return call.completeAsync(operation, executor).join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    } finally {
      abortActions.remove(abortAction);
    }
  }

  private static BackupException createClosedError() {
    return new BackupException("the node is stopping");
  }
}
