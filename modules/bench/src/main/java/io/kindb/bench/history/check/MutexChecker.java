package io.kindb.bench.history.check;

import io.kindb.bench.history.model.CriticalSection;
import io.kindb.bench.history.model.LockStrength;
import io.kindb.bench.history.model.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the critical sections of one mutex. Two that committed with conflicting locks must not
 * overlap in real time, and a section must read the increments of the conflicting ones before it.
 */
final class MutexChecker {
  private final List<CriticalSection> committedSections = new ArrayList<>();

  /** For each counter value, when the first COMMIT that may have written it was sent. */
  private final Map<Long, Long> firstWriteMicros = new HashMap<>(Map.of(0L, 0L));

  void recordSection(CriticalSection section, Response response) {
    if (response.hasSucceeded()) {
      committedSections.add(section);
    }
    if (section.increments() && (response.hasSucceeded() || response.hasUnknownOutcome())) {
      firstWriteMicros.merge(section.counter() + 1, section.commitSentMicros(), Math::min);
    }
  }

  List<String> findViolations() {
    var violations = new ArrayList<String>();
    var lastHolders = new EnumMap<LockStrength, CriticalSection>(LockStrength.class);
    var minCounters = new EnumMap<LockStrength, Long>(LockStrength.class);
    committedSections.sort(Comparator.comparingLong(CriticalSection::lockedMicros));
    for (CriticalSection section : committedSections) {
      for (CriticalSection holder : lastHolders.values()) {
        if (!holder.strength().conflictsWith(section.strength())) {
          continue;
        }
        long minCounter = minCounters.getOrDefault(holder.strength(), 0L);
        if (section.lockedMicros() < holder.commitSentMicros()) {
          violations.add(section + " overlaps " + holder + ", and both committed");
        } else if (section.counter() < minCounter) {
          violations.add(section + " follows a section that left counter=" + minCounter);
        }
      }
      if (firstWriteMicros.getOrDefault(section.counter(), Long.MAX_VALUE)
          > section.commitSentMicros()) {
        violations.add(section + " read a counter that no commit had written");
      }
      lastHolders.merge(
          section.strength(),
          section,
          (earlier, later) ->
              earlier.commitSentMicros() > later.commitSentMicros() ? earlier : later);
      minCounters.merge(
          section.strength(), section.counter() + (section.increments() ? 1 : 0), Math::max);
    }
    return violations;
  }
}
