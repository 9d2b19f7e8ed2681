package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.BIND;
import static io.kindb.pgwire.ProtocolClient.EXECUTE;
import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.SYNC;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static io.kindb.pgwire.ProtocolClient.encodeParse;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.sql.type.SqlType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueryProtocolTest {
  private final ProtocolClient client = new ProtocolClient();

  @BeforeEach
  void openSession() {
    assertThat(client.exchange(STARTUP)).isEqualTo("RSKZ");
  }

  @Test
  void answersPipelinedBatchesInOneFlush() {
    client.send(encodeParse("select"), BIND, EXECUTE, BIND, EXECUTE, SYNC, BIND, EXECUTE, SYNC);
    assertThat(client.channel.outboundMessages()).hasSize(1);
    assertThat(client.receive()).isEqualTo("12C2CZ2CZ");
    assertThat(client.session.operations)
        .containsExactly("execute", "execute before sync", "sync", "execute before sync", "sync");
  }

  @Test
  void detectsSyncThatArrivesInLaterPacket() {
    assertThat(client.exchange(encodeParse("select"), BIND, EXECUTE)).isEmpty();
    assertThat(client.exchange(SYNC)).isEqualTo("12CZ");
    assertThat(client.session.operations).containsExactly("execute before sync", "sync");
  }

  @Test
  void suspendsPortalAndAnswersFlush() {
    assertThat(
            client.exchange(
                encodeParse("select"), BIND, encodeMessage('E', "", 1), encodeMessage('H')))
        .isEqualTo("12s");
  }

  @Test
  void skipsToSyncAfterError() {
    assertThat(
            client.exchange(
                encodeParse("fail"),
                BIND,
                EXECUTE,
                BIND,
                encodeMessage('Q', "select"),
                SYNC,
                encodeMessage('Q', "select")))
        .isEqualTo("12E(22012)ZCZ");
  }

  @Test
  void abortsTransactionAfterMalformedParameter() {
    byte[] parse = encodeMessage('P', "", "select", (short) 1, SqlType.INTEGER.getOid());
    byte[] bind = encodeMessage('B', "", "", (short) 0, (short) 1, 1, new byte[] {'x'}, (short) 0);
    assertThat(client.exchange(parse, bind, EXECUTE, SYNC)).isEqualTo("1E(22P02)Z");
    assertThat(client.session.operations).containsExactly("abort", "sync");
    assertThat(client.exchange(BIND, SYNC)).isEqualTo("E(08P01)Z");
  }

  @Test
  void refusesWrongCountOfResultFormatsBeforeExecution() {
    byte[] parse = encodeMessage('P', "", "insert", (short) 1, SqlType.TEXT.getOid());
    byte[] bind =
        encodeMessage(
            'B',
            "",
            "",
            (short) 0,
            (short) 1,
            1,
            new byte[] {'x'},
            (short) 2,
            (short) 0,
            (short) 0);
    assertThat(client.exchange(parse, bind, EXECUTE, SYNC)).isEqualTo("1E(08P01)Z");
    assertThat(client.session.operations).containsExactly("abort", "sync");
  }

  @Test
  void survivesInvalidEncodingAndOversizedMessage() {
    assertThat(client.exchange(encodeMessage('Q', new byte[] {(byte) 0xFF, 0})))
        .isEqualTo("E(22021)Z");
    assertThat(
            client.exchange(
                encodeMessage('Q', new byte[FrontendDecoder.MAX_MESSAGE_BYTES]),
                encodeMessage('Q', "select")))
        .isEqualTo("E(54000)ZCZ");
  }

  @Test
  void rejectedParseClosesTheUnnamedStatement() {
    assertThat(client.exchange(encodeParse("select"), SYNC)).isEqualTo("1Z");

    assertThat(
            client.exchange(encodeMessage('P', new byte[FrontendDecoder.MAX_MESSAGE_BYTES]), SYNC))
        .isEqualTo("E(54000)Z");

    assertThat(client.session.operations)
        .containsExactly("sync", "close statement", "abort", "sync");
  }

  @Test
  void closesAfterUnknownMessageType() {
    assertThat(client.exchange(encodeMessage('?'))).isEqualTo("E(08P01)");
    assertThat(client.session.operations).containsExactly("close");
  }

  @Test
  void ignoresSyncDuringCopy() {
    assertThat(client.exchange(encodeParse("copy"), BIND, EXECUTE, SYNC)).isEqualTo("12G");
    assertThat(
            client.exchange(
                encodeMessage('d', new byte[3]), encodeMessage('d'), encodeMessage('c'), SYNC))
        .isEqualTo("CZ");
    assertThat(client.session.operations)
        .containsExactly("execute before sync", "copy 3", "copy 0", "sync");
  }

  @Test
  void discardsCopyDataAfterFailure() {
    assertThat(
            client.exchange(
                encodeMessage('Q', "copy"),
                encodeMessage('f', "reason"),
                encodeMessage('d', new byte[3]),
                encodeMessage('c')))
        .isEqualTo("GE(57014)Z");
    assertThat(client.exchange(encodeMessage('Q', "select"))).isEqualTo("CZ");
  }

  @Test
  void stopsReadingWhileQueueIsFull() {
    client.send(encodeMessage('Q', "wait"));
    client.send(encodeMessage('Q', "x".repeat(300_000)));
    assertThat(client.channel.config().isAutoRead()).isFalse();
    client.session.cancel();
    assertThat(client.receive()).isEqualTo("E(57014)ZCZ");
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void stopsStreamingWhileClientDoesNotRead() {
    client.stopReading();
    client.send(encodeMessage('Q', "stream"));
    assertThat(client.session.streamedRowCount).isBetween(32L, 128L);
    client.channel.finishAndReleaseAll();
    assertThat(client.session.operations).containsExactly("close");
  }

  @Test
  void drainsAfterRunningStatement() {
    client.send(encodeMessage('Q', "wait"));
    client.channel.pipeline().fireUserEventTriggered(new ConnectionEvent.Drain());
    assertThat(client.channel.isOpen()).isTrue();
    client.session.cancel();
    assertThat(client.receive()).isEqualTo("E(57014)ZE(57P01)");
    assertThat(client.channel.isOpen()).isFalse();
  }
}
