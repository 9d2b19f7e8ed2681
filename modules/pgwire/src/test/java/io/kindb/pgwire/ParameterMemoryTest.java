package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.SYNC;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParameterMemoryTest {
  private static final int TEXT_ARRAY_OID = 1009;

  private final MemoryBudget budget = new MemoryBudget(8 << 20);
  private final ProtocolClient client =
      new ProtocolClient(new Admission(null, null, new SessionSlots(1), budget));

  @Test
  void limitsTheDecodedParametersOfOneBindTogether() {
    prepareStatement("insert", TEXT_ARRAY_OID, 15_000);

    assertThat(client.exchange(encodeBind(formatArray(100), 15_000), SYNC)).isEqualTo("E(54000)Z");
    assertThat(client.exchange(encodeBind(formatArray(50), 15_000), SYNC)).isEqualTo("2Z");
  }

  @Test
  void readOnlyQueryHasAHigherLimit() {
    prepareStatement("select", TEXT_ARRAY_OID, 15_000);

    assertThat(client.exchange(encodeBind(formatArray(130), 15_000), SYNC)).isEqualTo("E(54000)Z");
    assertThat(client.exchange(encodeBind(formatArray(100), 15_000), SYNC)).isEqualTo("2Z");
  }

  @ParameterizedTest
  @CsvSource({"10000, 0", "1000000, 2000000", "4000000, 0"})
  void reservationOfABindCoversItsParametersUntilSync(int textLength, long expectedBytes) {
    prepareStatement("insert", SqlType.TEXT.getOid(), 1);

    client.send(encodeBind("x".repeat(textLength), 1));

    assertThat(client.session.coveredBytes).isEqualTo(expectedBytes);
    assertThat(getReservedBytes()).isGreaterThanOrEqualTo(expectedBytes);
    assertThat(client.exchange(SYNC)).isEqualTo("2Z");
    assertThat(getReservedBytes()).isZero();
  }

  private long getReservedBytes() {
    return budget.getUsage(MemoryClass.CLIENT_INPUT).reservedBytes();
  }

  private void prepareStatement(String sql, int typeOid, int parameterCount) {
    var fields = new ArrayList<Object>(List.of("", sql, (short) parameterCount));
    fields.addAll(Collections.nCopies(parameterCount, typeOid));
    assertThat(client.exchange(STARTUP)).isEqualTo("RSKZ");
    assertThat(client.exchange(encodeMessage('P', fields.toArray()), SYNC)).isEqualTo("1Z");
  }

  private static byte[] encodeBind(String value, int parameterCount) {
    byte[] bytes = value.getBytes(UTF_8);
    var fields = new ArrayList<Object>(List.of("", "", (short) 0, (short) parameterCount));
    for (int index = 0; index < parameterCount; index++) {
      fields.add(bytes.length);
      fields.add(bytes);
    }
    fields.add((short) 0);
    return encodeMessage('B', fields.toArray());
  }

  private static String formatArray(int elementCount) {
    return "{" + "a,".repeat(elementCount - 1) + "a}";
  }
}
