package io.kindb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiteralMaskerTest {
  @Test
  void masksEveryFormOfConstantAndDropsComments() {
    assertThat(
            LiteralMasker.maskLiterals(
                " UPDATE \"T\" -- ann\nSET a='x''y', b = E'\\'z', c = $q$w$q$, d = -1.5e3 WHERE e = $1"))
        .isEqualTo("UPDATE \"T\" SET a=?, b = ?, c = ?, d = -? WHERE e = $1");
  }

  @Test
  void masksAPasswordThatIsNotAString() {
    assertThat(LiteralMasker.maskLiterals("ALTER ROLE a PASSWORD \"x\"; ALTER ROLE b PASSWORD y"))
        .isEqualTo("ALTER ROLE a PASSWORD ?; ALTER ROLE b PASSWORD ?");
  }

  @Test
  void omitsATruncatedString() {
    assertThat(LiteralMasker.maskLiterals("SELECT 7, 'secr")).isEqualTo("SELECT ?, ...");
  }

  @Test
  void keepsAnIdentifierOnOneLine() {
    assertThat(LiteralMasker.maskLiterals("SELECT \"a\nb\"")).isEqualTo("SELECT \"a b\"");
  }
}
