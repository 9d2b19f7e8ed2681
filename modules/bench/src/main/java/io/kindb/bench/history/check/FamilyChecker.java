package io.kindb.bench.history.check;

import io.kindb.bench.history.check.Linearizer.Invocation;
import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.Guarantee;
import io.kindb.bench.history.model.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Checks the rounds of one family, up to its first violation. */
final class FamilyChecker {
  record Violation(Guarantee guarantee, String description) {}

  private record Event(long timeMicros, boolean isResponse, Invocation invocation) {}

  private final Family family;
  private final RuleTimeline actionTimeline;
  private final Linearizer linearizer;
  private final CascadeTimer cascadeTimer = new CascadeTimer();
  private long lastReadStartMicros = Long.MIN_VALUE;
  private boolean hasViolation;

  /** Tells apart two exchanges that are equal to the microsecond. */
  private int invocationCount;

  FamilyChecker(Family family, RuleTimeline actionTimeline) {
    this.family = family;
    this.actionTimeline = actionTimeline;
    linearizer = new Linearizer(family);
  }

  Optional<Violation> checkRound(List<Exchange> exchanges, LongConsumer cascadeDurationsMicros) {
    if (hasViolation) {
      return Optional.empty();
    }
    for (Event event : listEvents(exchanges)) {
      if (!event.isResponse()) {
        linearizer.startInvocation(event.invocation());
        continue;
      }
      Optional<Guarantee> violated = checkResponse(event.invocation(), cascadeDurationsMicros);
      if (violated.isPresent()) {
        hasViolation = true;
        String description =
            "%s: %s is impossible in each of %s"
                .formatted(family, event.invocation(), linearizer.listStates());
        return Optional.of(new Violation(violated.get(), description));
      }
    }
    return Optional.empty();
  }

  /** Returns whether a violation or a read after {@code timeMicros} settles the family's state. */
  boolean isVerifiedAfter(long timeMicros) {
    return hasViolation || (lastReadStartMicros >= timeMicros && !cascadeTimer.hasRunningCascade());
  }

  private Optional<Guarantee> checkResponse(
      Invocation invocation, LongConsumer cascadeDurationsMicros) {
    Exchange exchange = invocation.exchange();
    if (exchange.findFamilySnapshot() != null) {
      lastReadStartMicros = Math.max(lastReadStartMicros, exchange.response().startMicros());
    }
    Optional<Guarantee> violated = linearizer.completeInvocation(invocation);
    if (violated.isEmpty()
        && !invocation.isCascadeCompletion()
        && !cascadeTimer.checkExchange(exchange, cascadeDurationsMicros)) {
      return Optional.of(Guarantee.CASCADE_COMPLETES);
    }
    return violated;
  }

  /** Omits refusals, so any effect of one is a violation, and reads that returned nothing. */
  private List<Event> listEvents(List<Exchange> exchanges) {
    var events = new ArrayList<Event>();
    for (Exchange exchange : exchanges) {
      Response response = exchange.response();
      if (response.wasRefused()
          || (response.hasUnknownOutcome() && FamilyRequest.isReadOnly(exchange.request()))) {
        continue;
      }
      addEvents(events, exchange, false);
      if (response.cascadeComplete() && response.rowCount() > 0) {
        addEvents(events, exchange, true);
      }
    }
    events.sort(Comparator.comparingLong(Event::timeMicros).thenComparing(Event::isResponse));
    return events;
  }

  private void addEvents(List<Event> events, Exchange exchange, boolean isCascadeCompletion) {
    Response response = exchange.response();
    var invocation =
        new Invocation(invocationCount++, exchange, findLinkActions(exchange), isCascadeCompletion);
    events.add(new Event(response.startMicros(), false, invocation));
    if (!response.hasUnknownOutcome()) {
      events.add(new Event(response.endMicros(), true, invocation));
    }
  }

  private Set<DeleteAction> findLinkActions(Exchange exchange) {
    if (exchange.response().hasUnknownOutcome()) {
      return EnumSet.allOf(DeleteAction.class);
    }
    return actionTimeline.listVersions(exchange.response()).stream()
        .map(DeleteAction::getLinkAction)
        .collect(Collectors.toCollection(() -> EnumSet.noneOf(DeleteAction.class)));
  }
}
