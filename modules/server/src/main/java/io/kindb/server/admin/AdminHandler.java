package io.kindb.server.admin;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.kindb.catalog.Catalog;
import io.kindb.server.ClusterState;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of the admin port. None of them changes anything. */
final class AdminHandler implements HttpHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminHandler.class);
  private static final Response NOT_READY =
      Response.createText(HTTP_UNAVAILABLE, "the node is starting, joining or stopping");

  /** Holds the mapper, so that a node loads Jackson only if its status page is used. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  private final StatusSource source;
  private @Nullable ConstraintGraph graph;

  AdminHandler(StatusSource source) {
    this.source = source;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String method = exchange.getRequestMethod();
      boolean headersOnly = method.equals("HEAD");
      Response response =
          headersOnly || method.equals("GET")
              ? createResponse(exchange.getRequestURI().getPath())
              : Response.createText(HTTP_BAD_METHOD, "only GET and HEAD are supported");
      Headers headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      headers.set("Content-Type", response.contentType());
      headers.set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(response.status(), headersOnly ? -1 : response.body().length);
      if (!headersOnly) {
        exchange.getResponseBody().write(response.body());
      }
    } catch (RuntimeException exception) {
      // The HTTP server closes the connection, but logs the exception only at its trace level.
      LOGGER.error("a request of the HTTP port failed", exception);
      throw exception;
    }
  }

  private Response createResponse(String path) throws IOException {
    return switch (path) {
      case "/health" ->
          source.areLoopsResponsive()
              ? Response.createText(HTTP_OK, "healthy")
              : Response.createText(HTTP_UNAVAILABLE, "an event loop does not respond");
      case "/ready" -> source.canServe() ? Response.createText(HTTP_OK, "ready") : NOT_READY;
      case "/metrics" -> new Response(HTTP_OK, Metrics.CONTENT_TYPE, Metrics.formatMetrics(source));
      case "/status.json" -> createStatusResponse();
      case "/graph.json" -> createGraphResponse();
      case "/" -> readResource("status.html", "text/html");
      case "/status.css" -> readResource("status.css", "text/css");
      case "/status.js", "/chart.js", "/graph.js", "/health.js", "/elements.js" ->
          readResource(path.substring(1), "text/javascript");
      default ->
          Response.createText(
              HTTP_NOT_FOUND, "the paths are /, /status.json, /metrics, /health and /ready");
    };
  }

  private Response createStatusResponse() throws IOException {
    source.startStatusQueries();
    Optional<ClusterState> state = source.collectClusterState();
    if (state.isEmpty()) {
      return NOT_READY;
    }
    return createJsonResponse(StatusDocument.createDocument(source, state.get()));
  }

  private Response createGraphResponse() throws IOException {
    Optional<ClusterState> state = source.collectClusterState();
    return state.isEmpty() ? NOT_READY : createJsonResponse(getGraph(state.get().catalog()));
  }

  private synchronized ConstraintGraph getGraph(Catalog catalog) {
    if (graph == null || graph.catalogVersion() < catalog.version()) {
      graph = ConstraintGraph.computeLayout(catalog);
    }
    return graph;
  }

  private static Response createJsonResponse(Record document) throws IOException {
    return new Response(HTTP_OK, "application/json", Json.MAPPER.writeValueAsBytes(document));
  }

  private static Response readResource(String name, String mediaType) throws IOException {
    try (InputStream resource = requireNonNull(AdminHandler.class.getResourceAsStream(name))) {
      return new Response(HTTP_OK, mediaType + "; charset=utf-8", resource.readAllBytes());
    }
  }
}
