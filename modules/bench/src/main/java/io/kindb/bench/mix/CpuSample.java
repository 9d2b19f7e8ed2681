package io.kindb.bench.mix;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The wall-clock time and the CPU times of the generator and the server at one moment. */
record CpuSample(long timeNanos, long generatorNanos, long serverNanos) {
  /**
   * @param serverPids local server processes; their running descendants are included
   */
  static CpuSample takeSample(List<Long> serverPids) {
    long serverNanos =
        serverPids.stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .mapToLong(CpuSample::getCpuNanos)
            .sum();
    return new CpuSample(System.nanoTime(), getCpuNanos(ProcessHandle.current()), serverNanos);
  }

  private static long getCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
