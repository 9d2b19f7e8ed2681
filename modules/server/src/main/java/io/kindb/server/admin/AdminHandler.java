package io.kindb.server.admin;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.catalog.Catalog;
import io.kindb.server.ClusterState;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers the requests of the admin port. None of them changes anything. */
final class AdminHandler {
  private static final Response NOT_READY =
      Response.createText(HTTP_UNAVAILABLE, "the node is starting, joining or stopping");

  /** Holds the mapper, so that a node loads Jackson only if its status page is used. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  private final StatusSource source;
  private final AccessPolicy accessPolicy;
  private @Nullable ConstraintGraph graph;

  AdminHandler(StatusSource source, AccessPolicy accessPolicy) {
    this.source = source;
    this.accessPolicy = accessPolicy;
  }

  /** Blocks while it queries the node. */
  Response handleRequest(HttpRequest request, boolean isEncrypted) throws IOException {
    String path = parsePath(request);
    if (path == null) {
      return Response.createText(HTTP_BAD_REQUEST, "the request is malformed");
    }
    AccessPolicy.Access access =
        accessPolicy.authenticateRequest(request.headers().get("Authorization", ""));
    Response refusal = accessPolicy.findRefusal(path, access, isEncrypted);
    if (refusal != null) {
      return refusal;
    }
    return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)
        ? createResponse(path, access)
        : Response.createText(HTTP_BAD_METHOD, "only GET and HEAD are supported");
  }

  private static @Nullable String parsePath(HttpRequest request) {
    try {
      return request.decoderResult().isSuccess() ? new URI(request.uri()).getPath() : null;
    } catch (URISyntaxException _) {
      return null;
    }
  }

  private Response createResponse(String path, AccessPolicy.Access access) throws IOException {
    return switch (path) {
      case "/health" ->
          source.areLoopsResponsive()
              ? Response.createText(HTTP_OK, "healthy")
              : Response.createText(HTTP_UNAVAILABLE, "an event loop does not respond");
      case "/ready" -> source.canServe() ? Response.createText(HTTP_OK, "ready") : NOT_READY;
      case "/metrics" -> new Response(HTTP_OK, Metrics.CONTENT_TYPE, Metrics.formatMetrics(source));
      case "/status.json" -> createStatusResponse(access);
      case "/graph.json" -> createGraphResponse();
      case "/" -> readResource("status.html", "text/html");
      case "/status.css" -> readResource("status.css", "text/css");
      case "/status.js",
          "/chart.js",
          "/graph.js",
          "/health.js",
          "/elements.js",
          "/activity.js",
          "/nodes.js" ->
          readResource(path.substring(1), "text/javascript");
      default ->
          Response.createText(
              HTTP_NOT_FOUND, "the paths are /, /status.json, /metrics, /health and /ready");
    };
  }

  private Response createStatusResponse(AccessPolicy.Access access) throws IOException {
    source.startStatusQueries();
    Optional<ClusterState> state = source.collectClusterState();
    if (state.isEmpty()) {
      return NOT_READY;
    }
    return createJsonResponse(
        StatusDocument.createDocument(source, state.get(), access == AccessPolicy.Access.FULL));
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
