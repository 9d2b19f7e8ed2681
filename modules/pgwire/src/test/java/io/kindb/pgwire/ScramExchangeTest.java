package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.Role;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The negotiation of channel binding (RFC 5802, section 6). */
class ScramExchangeTest {
  private static final ScramVerifier VERIFIER =
      new ClusterPasswords(() -> List.of("password")).createVerifier();

  private final ScramExchange boundExchange = new ScramExchange(VERIFIER, encodeText("server"));

  @Test
  void roleWithoutPasswordIsTrustedOnlyWhereEveryoneIs() {
    var role = new Role(1, "analyst", true, null, List.of());

    assertThat(ScramVerifier.selectVerifier(role, null)).isNull();
    assertThat(ScramVerifier.selectVerifier(role, VERIFIER).secrets().get()).isEmpty();
  }

  @Test
  void offersBindingOnlyIfConnectionHasOne() {
    var unbound = new ScramExchange(VERIFIER, null);
    assertThat(boundExchange.formatMechanismList()).startsWith("SCRAM-SHA-256-PLUS\0");
    assertThat(unbound.formatMechanismList()).isEqualTo("SCRAM-SHA-256\0\0");
    assertThat(sendClientFirst(unbound, "SCRAM-SHA-256", "y")).startsWith("r=nonce");
  }

  @ParameterizedTest
  @CsvSource({
    "SCRAM-SHA-256, y",
    "SCRAM-SHA-256, p=tls-server-end-point",
    "SCRAM-SHA-256-PLUS, n",
    "SCRAM-SHA-256-PLUS, p=tls-unique"
  })
  void refusesFlagThatContradictsTheOffer(String mechanism, String flag) {
    assertThatThrownBy(() -> sendClientFirst(boundExchange, mechanism, flag))
        .hasMessageContaining("channel binding negotiation");
  }

  @ParameterizedTest
  @CsvSource({"server, password authentication failed", "proxy, channel binding or nonce"})
  void checksProofOnlyIfClientSawTheServersCertificate(String binding, String expectedMessage) {
    String serverFirst =
        sendClientFirst(boundExchange, "SCRAM-SHA-256-PLUS", "p=tls-server-end-point");
    String clientFinal =
        "c=%s,%s,p=%s="
            .formatted(
                Base64.getEncoder()
                    .encodeToString(encodeText("p=tls-server-end-point,," + binding)),
                serverFirst.substring(0, serverFirst.indexOf(',')),
                "A".repeat(43));
    assertThatThrownBy(() -> boundExchange.verifyClientFinal(encodeText(clientFinal), "kindb"))
        .hasMessageContaining(expectedMessage);
  }

  private static String sendClientFirst(ScramExchange exchange, String mechanism, String flag) {
    String message = flag + ",,n=,r=nonce";
    return exchange.answerClientFirst(
        encodeText(mechanism + "\0\0\0\0" + (char) message.length() + message));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
