package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a case ran, up to its first difference. Unless a step differs, the last one reads
 * the final rows.
 *
 * @param delayedResponse null unless, in the last step, a session waits on only one system
 */
record Trace(
    TablePair tables,
    KeyRange keys,
    List<Entry> entries,
    @Nullable DelayedResponse delayedResponse) {
  /** The response on the system where {@code session} waited, once all others had rolled back. */
  record DelayedResponse(int session, Outcome outcome) {}

  /**
   * @param inTransaction whether the step's session had begun a transaction block
   */
  record Entry(Step step, boolean inTransaction, Observation reference, Observation subject) {
    boolean hasWaited() {
      return reference.waitingSessions().contains(step.session());
    }
  }

  boolean hasDifference() {
    return !entries.isEmpty()
        && !entries.getLast().reference().matchesObservation(entries.getLast().subject());
  }

  List<Step> listSteps() {
    return entries.stream().map(Entry::step).toList();
  }

  /** Returns this trace with {@code replacement} for the last occurrence of {@code step}. */
  Trace replaceStep(Step step, Step replacement) {
    var replaced = new ArrayList<>(entries);
    int index = listSteps().lastIndexOf(step);
    Entry entry = entries.get(index);
    replaced.set(
        index, new Entry(replacement, entry.inTransaction(), entry.reference(), entry.subject()));
    return new Trace(tables, keys, replaced, delayedResponse);
  }

  /**
   * Returns the last transaction of {@code session} up to {@code maxIndex}. It may be one
   * statement.
   */
  List<Entry> listTransaction(int session, int maxIndex) {
    var transaction = new ArrayList<Entry>();
    for (Entry entry : entries.subList(0, maxIndex + 1)) {
      if (entry.step().session() == session) {
        if (!entry.inTransaction()) {
          transaction.clear();
        }
        transaction.add(entry);
      }
    }
    return transaction;
  }

  /** Returns whether the last transaction of {@code session} runs under REPEATABLE READ. */
  boolean isRepeatableRead(int session) {
    return listTransaction(session, entries.size() - 1).stream()
        .limit(1)
        .anyMatch(entry -> entry.step().sql().contains("REPEATABLE READ"));
  }

  /**
   * Returns the steps of the other sessions' transactions that overlap the last one of {@code
   * session}.
   */
  List<Step> listConcurrentSteps(int session) {
    int beginIndex = entries.lastIndexOf(listTransaction(session, entries.size() - 1).getFirst());
    var concurrent = new ArrayList<>(entries.subList(beginIndex, entries.size()));
    for (int other = 0; other < SessionGroup.SIZE; other++) {
      List<Entry> transaction = listTransaction(other, beginIndex);
      boolean isOpen =
          entries.get(beginIndex).reference().waitingSessions().contains(other)
              || (transaction.size() > 1
                  && !transaction.getLast().step().sql().matches("COMMIT|ROLLBACK"));
      concurrent.addAll(isOpen ? transaction : List.of());
    }
    return concurrent.stream().map(Entry::step).filter(step -> step.session() != session).toList();
  }

  /** Returns the index of the last step of {@code session} that is not after {@code maxIndex}. */
  int findLastStepIndex(int session, int maxIndex) {
    int index = maxIndex;
    while (entries.get(index).step().session() != session) {
      index--;
    }
    return index;
  }

  /** Returns a short text that is equal for differences of the same kind. */
  String getSignature() {
    Entry last = entries.getLast();
    OptionalInt differingSession = last.reference().findDifferingSession(last.subject());
    if (differingSession.isEmpty()) {
      return "deadlock without a victim";
    }
    int session = differingSession.getAsInt();
    String sql = entries.get(findLastStepIndex(session, entries.size() - 1)).step().sql();
    return "%s%s: reference %s, subject %s"
        .formatted(
            sql.split(" ", 2)[0],
            session == last.step().session() ? "" : " after a wait",
            last.reference().getStatus(session),
            last.subject().getStatus(session));
  }

  /** Returns the statements, each marked with its session, and the responses in comments. */
  String formatScript() {
    var lines = new StringJoiner("\n", "", "\n");
    lines.add("-- Seed " + keys.seed() + ". " + getSignature());
    tables.formatCreate().forEach(sql -> lines.add(sql + ";"));
    tables.formatInitialRows(keys).forEach(sql -> lines.add(sql + ";"));
    for (Entry entry : entries.subList(0, entries.size() - 1)) {
      lines.add(entry.step() + "  -- " + entry.reference());
    }
    Entry last = entries.getLast();
    lines.add(last.step().toString());
    lines.add("-- reference: " + last.reference());
    lines.add("-- subject:   " + last.subject());
    return lines.toString();
  }
}
