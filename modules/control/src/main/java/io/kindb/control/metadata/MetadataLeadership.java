package io.kindb.control.metadata;

import io.kindb.control.async.ConditionQueue;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One uninterrupted period in which this node leads the metadata group. Owned by loop 0. When it
 * ends, the pending and all later operations fail with {@link UnreachableException}.
 */
public final class MetadataLeadership {
  private static final long RESTART_DELAY_MILLIS = 5_000;

  private final Replica replica;
  private final Function<MetadataCommand, byte[]> commandEncoder;
  private final Supplier<MetadataState> stateSupplier;
  private final MetadataLog log;
  private final Supplier<UnloggedState> unloggedStateSupplier;
  private final ConditionQueue waiters;
  private final SortedMap<Long, Promise<Unit>> proposals = new TreeMap<>();
  private BooleanSupplier backpressure = () -> false;
  private boolean ended;

  MetadataLeadership(
      Replica replica,
      Function<MetadataCommand, byte[]> commandEncoder,
      Supplier<MetadataState> stateSupplier,
      MetadataLog log,
      Supplier<UnloggedState> unloggedStateSupplier) {
    this.unloggedStateSupplier = unloggedStateSupplier;
    this.log = log;
    this.replica = replica;
    this.commandEncoder = commandEncoder;
    this.stateSupplier = stateSupplier;
    waiters = new ConditionQueue(replica.getEventLoop());
  }

  public boolean isActive() {
    return !ended;
  }

  /** Returns the applied state. */
  public MetadataState getState() {
    return stateSupplier.get();
  }

  public UnloggedState getUnloggedState() {
    return unloggedStateSupplier.get();
  }

  public MetadataLog getLog() {
    return log;
  }

  /** {@code condition} holds, only briefly, while a reader of the log is about to lose commands. */
  public void setBackpressure(BooleanSupplier condition) {
    backpressure = condition;
  }

  /** Returns whether a producer of many large commands should wait. */
  public boolean hasBackpressure() {
    return backpressure.getAsBoolean();
  }

  /** Completes when {@code command} has been applied. */
  public Promise<Unit> propose(MetadataCommand command) {
    if (ended) {
      return Promise.failed(createEndedException());
    }
    var applied = new Promise<Unit>();
    proposals.put(replica.propose(commandEncoder.apply(command)), applied);
    return applied;
  }

  /** Completes once the applied state is known to include all that finished before this call. */
  public Promise<Unit> confirm() {
    Promise<Boolean> confirmation = ended ? Promise.of(false) : replica.confirmLeadership();
    return confirmation.then(
        confirmed -> confirmed && !ended ? Promise.done() : Promise.failed(createEndedException()));
  }

  /** Yields whether {@code condition} held in time. It is evaluated after every command. */
  public Promise<Boolean> waitUntil(BooleanSupplier condition, long timeoutMillis) {
    return waiters
        .waitUntil(() -> ended || condition.getAsBoolean(), timeoutMillis)
        .then(satisfied -> ended ? Promise.failed(createEndedException()) : Promise.of(satisfied));
  }

  /** Calls {@code action}, unless the leadership has ended and the state is another leader's. */
  public Promise<Unit> runIfActive(Supplier<Promise<Unit>> action) {
    return ended ? Promise.failed(createEndedException()) : action.get();
  }

  /** Completes after {@code delayMillis}. */
  public Promise<Unit> sleep(long delayMillis) {
    return waitUntil(() -> false, delayMillis).map(_ -> Unit.VALUE);
  }

  /** Evaluates the waiting conditions after a change of the leader's own memory. */
  public void signalChange() {
    waiters.signalChange();
  }

  /** Repeats {@code iteration} until the leadership ends. A defect restarts the leadership. */
  public void repeatWhileActive(Supplier<Promise<Unit>> iteration) {
    superviseDuty(Promise.repeatWhile(() -> iteration.get().map(_ -> !ended)));
  }

  /** Restarts the leadership if {@code duty} fails with a defect. */
  public void superviseDuty(Promise<Unit> duty) {
    duty.onComplete(
        (_, failure) -> {
          if (failure != null && !(ended && failure instanceof UnreachableException)) {
            replica.getEventLoop().reportDefect("a duty of the metadata leader", failure);
            scheduleRestart();
          }
        });
  }

  /**
   * Has a new leadership start from the replicated state, after a defect in this one. Until then
   * its other duties continue, so they make progress even if each leadership meets the defect.
   */
  public void scheduleRestart() {
    replica
        .getEventLoop()
        .schedule(
            RESTART_DELAY_MILLIS,
            () -> {
              if (!ended) {
                replica.restartLeadership();
              }
            });
  }

  void handleApplied(long index) {
    Promise<Unit> proposal = proposals.remove(index);
    if (proposal != null) {
      proposal.complete(Unit.VALUE);
    }
    waiters.signalChange();
  }

  /** Takes effect at once, but runs the callbacks in a later task, outside the caller. */
  void end() {
    ended = true;
    replica
        .getEventLoop()
        .execute(
            () -> {
              List.copyOf(proposals.values())
                  .forEach(proposal -> proposal.fail(createEndedException()));
              waiters.signalChange();
            });
  }

  private static UnreachableException createEndedException() {
    return new UnreachableException("this node no longer leads the metadata group");
  }
}
