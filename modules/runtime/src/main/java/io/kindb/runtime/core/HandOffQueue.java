package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Collects the tasks that one loop passes to others, so that a turn wakes each of them once. */
final class HandOffQueue {
  private final AbstractEventLoop loop;
  private final Int2ObjectOpenHashMap<List<Runnable>> batchesByLoopIndex =
      new Int2ObjectOpenHashMap<>();

  HandOffQueue(AbstractEventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} on {@code target} later, also if that is this loop. */
  void addTask(EventLoop target, Runnable task) {
    int targetIndex = target.getIndex();
    if (targetIndex == loop.getIndex()) {
      loop.executeLocally(task);
      return;
    }
    List<Runnable> batch = batchesByLoopIndex.get(targetIndex);
    if (batch == null) {
      batch = new ArrayList<>();
      batchesByLoopIndex.put(targetIndex, batch);
      loop.executeAtFlush(() -> submitBatch(target));
    }
    batch.add(task);
  }

  private void submitBatch(EventLoop target) {
    List<Runnable> batch = batchesByLoopIndex.remove(target.getIndex());
    target.execute(() -> batch.forEach(Runnable::run));
  }
}
