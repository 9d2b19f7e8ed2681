package io.kindb.bench.mix;

/** Thread operations for {@code close} methods, which cannot throw {@link InterruptedException}. */
final class Threads {
  private Threads() {}

  /** Waits for {@code thread}. If interrupted, returns early with the interrupt status set. */
  static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
