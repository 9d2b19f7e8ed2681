package io.kindb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonNormalizerTest {
  private static final List<String> SCALARS =
      List.of("null", "true", "-0.50", "1e3", "\"\"", "\"\\u20ac\\n\\ud83d\\ude00\"");

  private final Random random = new Random(1);

  @Test
  void agreesWithTheFormatOfTheParsedTree() {
    for (int index = 0; index < 500; index++) {
      String document = createDocument(5);

      assertThat(JsonNormalizer.normalizeText(document, new DigitCounter()))
          .isEqualTo(JsonText.format(JsonText.parse(document)));
    }
  }

  private String createDocument(int depth) {
    Stream<String> children =
        Stream.generate(() -> createDocument(depth - 1)).limit(random.nextInt(6));
    return switch (random.nextInt(depth == 0 ? 2 : 4)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
      case 1 -> "\"" + "x".repeat(random.nextInt(12_000)) + "\"";
      case 2 -> children.collect(Collectors.joining(",", "[ ", "]"));
      default ->
          children
              .map(child -> "\"%d\":%s".formatted(8 + random.nextInt(4), child))
              .collect(Collectors.joining(" ,", "{", "}"));
    };
  }
}
