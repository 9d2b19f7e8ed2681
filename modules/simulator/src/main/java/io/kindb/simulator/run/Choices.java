package io.kindb.simulator.run;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices among listed alternatives. An alternative is repeated to give it more weight. */
public record Choices(RandomGenerator random) {
  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public String drawText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  int drawNumber(int... numbers) {
    return numbers[random.nextInt(numbers.length)];
  }

  /** Returns true in {@code percent} of the calls. */
  public boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  public int drawIndex(int count) {
    return random.nextInt(count);
  }
}
