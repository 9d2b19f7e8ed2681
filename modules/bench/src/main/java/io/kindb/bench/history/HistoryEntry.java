package io.kindb.bench.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.kindb.bench.history.model.CriticalSection;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.Probe;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history file. Times are microseconds of the client's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "entry")
@JsonSubTypes({
  @JsonSubTypes.Type(HistoryEntry.Round.class),
  @JsonSubTypes.Type(HistoryEntry.RuleProposal.class),
  @JsonSubTypes.Type(HistoryEntry.RuleChange.class),
  @JsonSubTypes.Type(HistoryEntry.RuleProbe.class),
  @JsonSubTypes.Type(HistoryEntry.MutexUse.class),
  @JsonSubTypes.Type(HistoryEntry.LoadEnd.class)
})
public sealed interface HistoryEntry {
  /** Exchanges that may overlap each other, but follow all earlier rounds of the family. */
  record Round(Family family, List<Exchange> exchanges) implements HistoryEntry {}

  /** Precedes every attempt to install {@code version} of the rule. */
  record RuleProposal(Rule rule, int version, long timeMicros) implements HistoryEntry {}

  /** One attempt to install {@code version} of the rule. */
  record RuleChange(Rule rule, int version, Response response) implements HistoryEntry {}

  /** A statement whose result depends on whether {@code version} of the rule is in force. */
  record RuleProbe(Probe probe, int version, Response response) implements HistoryEntry {}

  /**
   * A transaction that locks a mutex.
   *
   * @param section null if the transaction failed before it sent COMMIT
   */
  record MutexUse(@Nullable CriticalSection section, Response response) implements HistoryEntry {}

  /** No write starts after {@code timeMicros}, and every family is then read once more. */
  record LoadEnd(long timeMicros) implements HistoryEntry {}
}
