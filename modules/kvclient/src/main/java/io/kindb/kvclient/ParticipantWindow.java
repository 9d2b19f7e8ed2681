package io.kindb.kvclient;

import io.kindb.kvclient.CommitRequest.Participant;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Iterator;
import java.util.function.Function;

/**
 * Sends one request to each participant of a commit. Those of a very large commit go a few at a
 * time. Sent at once, they would be encoded in one task, and each leader's loop would evaluate or
 * apply all of its share in another.
 */
final class ParticipantWindow {
  /** A commit with fewer writes has no window. */
  private static final int MIN_WRITE_COUNT = 32_768;

  /** Counts the conditions and writes of the participants that have not answered. */
  private static final int MAX_OPEN_ITEM_COUNT = 16_384;

  /** A participant that is slower than this no longer delays the others. */
  private static final long MAX_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final Iterator<Participant> unsentParticipants;
  private final Function<Participant, Promise<?>> sender;
  private int openItemCount;

  private ParticipantWindow(
      EventLoop loop, CommitRequest request, Function<Participant, Promise<?>> sender) {
    this.loop = loop;
    this.unsentParticipants = request.getParticipants().iterator();
    this.sender = sender;
  }

  static boolean isUsedFor(CommitRequest request) {
    return request.getWriteCount() >= MIN_WRITE_COUNT;
  }

  /** Calls {@code sender}, which returns the response, for each participant in order. */
  static void sendRequests(
      EventLoop loop, CommitRequest request, Function<Participant, Promise<?>> sender) {
    if (isUsedFor(request)) {
      new ParticipantWindow(loop, request, sender).fillWindow();
      return;
    }
    for (Participant participant : request.getParticipants()) {
      var _ = sender.apply(participant);
    }
  }

  private void fillWindow() {
    while (unsentParticipants.hasNext() && openItemCount < MAX_OPEN_ITEM_COUNT) {
      Participant participant = unsentParticipants.next();
      int itemCount = participant.conditions().size() + participant.writes().size();
      openItemCount += itemCount;
      Promise<Unit> released = loop.sleep(MAX_DELAY_MILLIS);
      sender.apply(participant).onComplete((_, _) -> released.complete(Unit.VALUE));
      released.onValue(
          _ ->
              loop.executeNextIteration(
                  () -> {
                    openItemCount -= itemCount;
                    // Requests that leave together share their frames.
                    if (openItemCount <= MAX_OPEN_ITEM_COUNT / 2) {
                      fillWindow();
                    }
                  }));
    }
  }
}
