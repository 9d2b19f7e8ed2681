package io.kindb.runtime.core;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one loop's defects. Work is retried, so a defect that repeats is logged once in 10 s. */
final class DefectLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DefectLog.class);
  private static final long REPEAT_INTERVAL_MILLIS = 10_000;

  private record Source(String activity, Class<?> exceptionType) {}

  private final Map<Source, Long> logMillisBySource = new HashMap<>();

  void logDefect(String activity, RuntimeException defect, long nowMillis) {
    logMillisBySource.values().removeIf(millis -> nowMillis - millis >= REPEAT_INTERVAL_MILLIS);
    if (logMillisBySource.putIfAbsent(new Source(activity, defect.getClass()), nowMillis) == null) {
      LOGGER.error("internal error in {}", activity, defect);
    }
  }
}
