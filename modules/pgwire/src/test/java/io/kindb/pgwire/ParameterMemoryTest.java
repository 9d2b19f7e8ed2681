package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.SYNC;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParameterMemoryTest {
  private static final int TEXT_ARRAY_OID = 1009;

  private final MemoryBudget budget = new MemoryBudget(64 << 20);
  private final ProtocolClient client =
      new ProtocolClient(new Admission(null, null, new SessionSlots(1), budget));

  @Test
  void limitsTheDecodedParametersOfOneBindTogether() {
    prepareStatement("insert", TEXT_ARRAY_OID, 15_000);

    assertThat(client.exchange(encodeBind(formatArray(100), 15_000), SYNC)).isEqualTo("E(54000)Z");
    assertThat(client.exchange(encodeBind(formatArray(50), 15_000), SYNC)).isEqualTo("2Z");
  }

  @Test
  void refusesParametersWhileOtherConnectionsHoldTheMemory() {
    prepareStatement("insert", TEXT_ARRAY_OID, 1);
    MemoryAccount competing = budget.createConnectionAccount(0).openAccount(MemoryUse.PORTALS);
    competing.forceResize(40 << 20);
    byte[] bind = encodeBind(formatArray(500_000), 1);
    assertThat(client.exchange(bind, SYNC)).isEqualTo("E(40001)Z");

    competing.close();
    assertThat(client.exchange(bind, SYNC)).isEqualTo("2Z");
    assertThat(client.session.getAccount().getSizeBytes()).isZero();
  }

  @Test
  void refusesAnOversizedMessageAtItsHeader() {
    prepareStatement("select", SqlType.JSONB.getOid(), 1);
    byte[] bind = encodeBind("x".repeat(10 << 20), 1);

    assertThat(client.exchange(Arrays.copyOf(bind, 5))).isEqualTo("E(54000)");
    assertThat(client.exchange(Arrays.copyOfRange(bind, 5, bind.length), SYNC)).isEqualTo("Z");
  }

  @Test
  void longPipelineCountsOnlyItsUnprocessedMessages() {
    prepareStatement("select", SqlType.TEXT.getOid(), 1);

    for (int index = 0; index < 20; index++) {
      client.exchange(encodeBind("x".repeat(10_000), 1), encodeMessage('E', "", 0));
    }

    assertThat(budget.getUsage(MemoryUse.CLIENT_INPUT).reservedBytes()).isZero();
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
