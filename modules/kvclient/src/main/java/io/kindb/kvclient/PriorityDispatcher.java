package io.kindb.kvclient;

import io.kindb.partition.protocol.CascadePriority;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Selects the {@link BackgroundDispatcher} of a request by its class and its urgency. */
final class PriorityDispatcher {
  private final EventLoop loop;
  private final Function<WorkClass, WindowSettings> settings;
  private final Map<WorkClass, BackgroundDispatcher> dispatchersByClass =
      new EnumMap<>(WorkClass.class);

  /**
   * A receiver runs urgent steps first. In a shared window, they would wait for the answers to the
   * other requests, which it runs last.
   */
  private final Map<WorkClass, BackgroundDispatcher> urgentDispatchersByClass =
      new EnumMap<>(WorkClass.class);

  PriorityDispatcher(EventLoop loop, Function<WorkClass, WindowSettings> settings) {
    this.settings = settings;
    this.loop = loop;
  }

  /** See {@link BackgroundDispatcher#submitRequest}. */
  void submitRequest(int nodeId, WorkPriority priority, Supplier<BackgroundRequest> sender) {
    (CascadePriority.isUrgent(priority) ? urgentDispatchersByClass : dispatchersByClass)
        .computeIfAbsent(priority.workClass(), this::createDispatcher)
        .submitRequest(nodeId, priority, sender);
  }

  private BackgroundDispatcher createDispatcher(WorkClass workClass) {
    return new BackgroundDispatcher(loop, settings.apply(workClass));
  }
}
