package io.kindb.transaction.constraint;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent checks of one statement, of which the first in order that fails decides, and the
 * memory of their ancestor walks. The walk of the first unfinished check waits for its memory. The
 * others share one reservation. One that does not fit is suspended without its ancestors, and is
 * not repeated if an earlier check fails.
 *
 * <p>Invariant: memory is reserved only while a walk reads, so no wait for it depends on a lock.
 */
final class CheckGroup {
  /** Checks that need no read would all run in one task. */
  private static final int BATCH_SIZE = 4_096;

  private final WriteScope scope;
  private final EventLoop loop;
  private final long shareBytes;
  private final MemoryReservation firstReservation;
  private final MemoryReservation sharedReservation;

  /** The first check that has not succeeded, and all later ones. */
  private final ArrayDeque<Member> members = new ArrayDeque<>(1);

  private long sharedBytes;
  private Promise<Unit> resumption = new Promise<>();

  CheckGroup(WriteScope scope) {
    this.scope = scope;
    loop = scope.buffer().getLoop();
    shareBytes = loop.getMemoryBudget().getShareBytes(MemoryClass.ANCESTORS);
    firstReservation = loop.getMemoryBudget().createReservation(MemoryClass.ANCESTORS);
    sharedReservation = loop.getMemoryBudget().createReservation(MemoryClass.ANCESTORS);
  }

  /** Returns the only member of a new group. */
  static Member createSingleMember(WriteScope scope) {
    return new CheckGroup(scope).addMember();
  }

  /** As {@link Parallel#forEach}, with the checks in one group. */
  static <T> Promise<Unit> checkItems(
      WriteScope scope, List<T> items, BiFunction<T, Member, Promise<Unit>> check) {
    if (items.isEmpty()) {
      return Promise.done();
    }
    var group = new CheckGroup(scope);
    return Slices.forEachBatch(
        group.loop,
        items,
        BATCH_SIZE,
        batch ->
            Parallel.forEach(batch, item -> group.startCheck(member -> check.apply(item, member))));
  }

  /** Starts {@code check}, which must run at most one walk at a time. */
  Promise<Unit> startCheck(Function<Member, Promise<Unit>> check) {
    Member member = addMember();
    Promise<Unit> result = Promise.start(() -> check.apply(member));
    result.onComplete((_, failure) -> finishCheck(member, failure));
    return result;
  }

  private Member addMember() {
    var member = new Member();
    members.add(member);
    return member;
  }

  private void finishCheck(Member member, @Nullable RuntimeException failure) {
    member.succeeded = failure == null;
    member.failure = failure;
    while (!members.isEmpty() && members.getFirst().succeeded) {
      members.removeFirst();
    }
    Member first = members.peekFirst();
    if (first != null && (first.suspended || first.failure != null)) {
      Promise<Unit> awaited = resumption;
      resumption = new Promise<>();
      awaited.complete(Unit.VALUE);
    }
  }

  /** One check of the group. */
  final class Member {
    private long sharedPartBytes;
    private boolean suspended;
    private boolean succeeded;
    private @Nullable RuntimeException failure;

    /**
     * Yields whether the walk may grow to {@code byteCount}. If not, it drops its ancestors and
     * calls {@link #awaitResumption}. Fails once an earlier check's failure decides the group.
     */
    Promise<Boolean> reserveMemory(long byteCount) {
      RuntimeException firstFailure = members.getFirst().failure;
      if (firstFailure != null) {
        return Promise.failed(firstFailure);
      }
      if (!isFirst()) {
        return Promise.of(tryResizeSharedPart(byteCount));
      }
      tryResizeSharedPart(0);
      // Only the overflow holder exceeds the share. A larger size would refuse other statements.
      return firstReservation
          .awaitSize(loop, Math.min(byteCount, shareBytes + 1), scope.keys()::throwIfCancelled)
          .map(_ -> true);
    }

    void releaseMemory() {
      tryResizeSharedPart(0);
      if (isFirst()) {
        firstReservation.forceResize(0);
      }
    }

    /** Completes when the first unfinished check is a suspended one, or has failed. */
    Promise<Unit> awaitResumption() {
      releaseMemory();
      suspended = true;
      var resumed = new Promise<Unit>();
      resumption.onValue(
          unit -> {
            suspended = false;
            loop.execute(() -> resumed.complete(unit));
          });
      return resumed;
    }

    private boolean isFirst() {
      return equals(members.peekFirst());
    }

    private boolean tryResizeSharedPart(long byteCount) {
      long totalBytes = sharedBytes - sharedPartBytes + byteCount;
      if (totalBytes > shareBytes || !sharedReservation.tryResize(totalBytes)) {
        return false;
      }
      sharedBytes = totalBytes;
      sharedPartBytes = byteCount;
      return true;
    }
  }
}
