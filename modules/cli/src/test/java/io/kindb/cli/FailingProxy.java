package io.kindb.cli;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Relays unencrypted connections to PostgreSQL, and closes one at the first occurrence of each
 * call. A call is identified by its first statement, and by that of its predecessor, without
 * numbers.
 */
final class FailingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<List<String>> failedCalls = ConcurrentHashMap.newKeySet();
  private final int serverPort;
  private final boolean executesFailedCalls;

  /**
   * @param executesFailedCalls whether the response is lost, instead of the request
   */
  FailingProxy(int serverPort, boolean executesFailedCalls) throws IOException {
    this.serverPort = serverPort;
    this.executesFailedCalls = executesFailedCalls;
    Thread.ofVirtual().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the statements that have failed, each of which then fails once more. */
  List<String> resetFailedCalls() {
    List<String> statements = failedCalls.stream().map(List::getLast).toList();
    failedCalls.clear();
    return statements;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.ofVirtual().start(() -> relayRequests(client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void relayRequests(Socket client) {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      var dropsResponse = new AtomicBoolean();
      Thread.ofVirtual().start(() -> relayResponses(server, client, dropsResponse));
      var input = new DataInputStream(new BufferedInputStream(client.getInputStream()));
      var output = new DataOutputStream(server.getOutputStream());
      int startupLength = input.readInt();
      output.writeInt(startupLength);
      output.write(input.readNBytes(startupLength - Integer.BYTES));
      String previousStatement = "";
      boolean startsCall = true;
      while (true) {
        byte type = input.readByte();
        byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
        if (startsCall && (type == 'Q' || type == 'P')) {
          String statement = parseStatement(type, body);
          if (failedCalls.add(List.of(previousStatement, statement))) {
            if (!executesFailedCalls) {
              return;
            }
            dropsResponse.set(true);
          }
          previousStatement = statement;
        }
        startsCall = type == 'Q' || type == 'S';
        output.writeByte(type);
        output.writeInt(body.length + Integer.BYTES);
        output.write(body);
        startsCall |= previousStatement.isEmpty();
      }
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }

  private static String parseStatement(byte type, byte[] body) {
    return new String(body, StandardCharsets.UTF_8)
        .split("\0", -1)[type == 'P' ? 1 : 0].replaceAll("\\b[0-9A-F]+\\b|kindb_import_\\w+", "");
  }

  private static void relayResponses(Socket server, Socket client, AtomicBoolean dropsResponse) {
    try (client) {
      InputStream input = server.getInputStream();
      var buffer = new byte[1 << 16];
      for (int size = input.read(buffer);
          size >= 0 && !dropsResponse.get();
          size = input.read(buffer)) {
        client.getOutputStream().write(buffer, 0, size);
      }
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
