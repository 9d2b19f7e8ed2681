package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.sql.session.CancelKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from the client, under its name in the protocol's documentation. */
sealed interface FrontendMessage {
  /** A message that is valid only before the session opens. */
  sealed interface HandshakeMessage extends FrontendMessage {}

  record SslRequest() implements HandshakeMessage {}

  record GssEncryptionRequest() implements HandshakeMessage {}

  record CancelRequest(CancelKey key) implements HandshakeMessage {}

  record Startup(int minorVersion, Map<String, String> parameters) implements HandshakeMessage {}

  record SaslResponse(byte[] body) implements HandshakeMessage {}

  record Query(byte[] sql) implements FrontendMessage {}

  record Parse(String statementName, byte[] sql, int[] parameterTypeOids)
      implements FrontendMessage {}

  record Bind(
      String portalName,
      String statementName,
      short[] parameterFormats,
      List<byte @Nullable []> parameters,
      short[] resultFormats)
      implements FrontendMessage {}

  record Describe(boolean isPortal, String name) implements FrontendMessage {}

  record Execute(String portalName, int rowLimit) implements FrontendMessage {}

  record Close(boolean isPortal, String name) implements FrontendMessage {}

  record Sync() implements FrontendMessage {}

  record Flush() implements FrontendMessage {}

  record CopyData(byte[] data) implements FrontendMessage {}

  record CopyDone() implements FrontendMessage {}

  record CopyFail(String reason) implements FrontendMessage {}

  record Terminate() implements FrontendMessage {}

  /** A message of the given type code that was skipped. The connection remains usable. */
  record Rejected(char type, SqlException error) implements FrontendMessage {}

  /** Input that cannot be split into messages. Nothing follows it. */
  record FramingError(SqlException error) implements FrontendMessage {}
}
