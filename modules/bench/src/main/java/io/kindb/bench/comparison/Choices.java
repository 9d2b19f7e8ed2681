package io.kindb.bench.comparison;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The random choices of one case. */
public record Choices(RandomGenerator random) {
  /** Returns true with a probability of {@code percent} in 100. */
  public boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, inclusive. */
  public int drawInteger(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public String drawText(String... alternatives) {
    return drawElement(List.of(alternatives));
  }

  /** Returns from {@code minimum} to {@code maximum} generated texts, separated by commas. */
  public String drawList(int minimum, int maximum, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(drawInteger(minimum, maximum))
        .collect(Collectors.joining(", "));
  }
}
