package io.kindb.runtime.core;

import java.nio.file.Files;
import java.nio.file.Path;

/** Parameters for experiments. */
@SuppressWarnings("all")
public final class Tuning {
  public static volatile double cost = 4, place = 0, surge = 0.5,
      unanswered = 2,
      timeout = 1,
      gain = 0.25,
      tolerance = 0.25,
      relay = 2,
      fixed = -1,
      log = 0,
      io = 1,
      sync = 1,
      silence = 1;

  static String last = "";
static void apply(String text) {
    try {
      for (String pair : text.trim().split("[,\\s]+")) {
        if (pair.contains("=")) {
          Tuning.class
              .getField(pair.split("=")[0])
              .setDouble(null, Double.parseDouble(pair.split("=")[1]));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static {
    apply(System.getProperty("t", ""));
    String file = System.getProperty("tfile");
    if (file != null) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  try {
                    Thread.sleep(200); var lines = Files.readAllLines(Path.of(file)); String line = lines.get(0) + " " + lines.get(1 + (int) (System.currentTimeMillis() / 10_000 % (lines.size() - 1))); if (!line.equals(last)) { last = line; apply(line); }
                  } catch (Exception e) {
                  }
                }
              });
    }
  }

  static void log(
      long window,
      int links,
      double rate,
      double delay,
      double jitter,
      double free,
      double excess) {
    if (log > 0 && window % (long) log == 0) {
      System.out.printf(
          "PACER %d links %d rate %.0f delay %.2f jitter %.2f free %.0f excess %.2f%n",
          System.currentTimeMillis() / 1000,
          links,
          rate,
          delay / 1e6,
          jitter / 1e6,
          free,
          excess / 1e6);
    }
  }
}
