package io.kindb.tools.demo;

import java.io.PrintWriter;
import java.util.Locale;

/** Prints the steps of the demonstration with the time since its start. */
final class Narrator {
  private final PrintWriter output;
  private final long startNanos = System.nanoTime();

  Narrator(PrintWriter output) {
    this.output = output;
  }

  void printStep(String format, Object... arguments) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    output.printf(
        Locale.ROOT, "[%5.1f s] %s%n", seconds, String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
