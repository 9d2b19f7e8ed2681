package io.kindb.server.process;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** PEM files with a node's certificate chain and its unencrypted PKCS#8 private key. */
public record TlsFiles(Path certificateChain, Path privateKey) {
  /** Throws an {@link IllegalArgumentException} if the files are unusable. */
  public JdkSslContext createContext() {
    try {
      return (JdkSslContext)
          SslContextBuilder.forServer(certificateChain.toFile(), privateKey.toFile())
              .sslProvider(SslProvider.JDK)
              .build();
    } catch (SSLException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "TLS needs a PEM certificate chain and an unencrypted PKCS#8 key ('BEGIN PRIVATE KEY'): "
              + exception.getMessage(),
          exception);
    }
  }
}
