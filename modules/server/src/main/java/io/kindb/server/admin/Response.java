package io.kindb.server.admin;

import java.nio.charset.StandardCharsets;

/** The answer to one HTTP request. */
record Response(int status, String contentType, byte[] body) {
  static Response createText(int status, String text) {
    return new Response(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
