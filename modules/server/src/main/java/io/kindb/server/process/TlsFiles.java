package io.kindb.server.process;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** PEM files with a node's certificate chain and its unencrypted PKCS#8 private key. */
public record TlsFiles(Path certificateChain, Path privateKey) {
  /** Throws an {@link IllegalArgumentException} if the files are unusable. */
  public SslContext createContext() {
    try {
      SslContext context =
          SslContextBuilder.forServer(certificateChain.toFile(), privateKey.toFile())
              .sslProvider(SslProvider.JDK)
              .build();
      checkKeyPair();
      return context;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "TLS needs a PEM certificate chain and its unencrypted PKCS#8 key ('BEGIN PRIVATE KEY'): "
              + exception.getMessage(),
          exception);
    }
  }

  X509Certificate readCertificate() throws IOException, GeneralSecurityException {
    var certificate = new ByteArrayInputStream(readPemBlock(certificateChain, "CERTIFICATE"));
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(certificate);
  }

  /** A context accepts the key of another certificate, and then fails every handshake. */
  private void checkKeyPair() throws IOException, GeneralSecurityException {
    PublicKey publicKey = readCertificate().getPublicKey();
    var keySpec = new PKCS8EncodedKeySpec(readPemBlock(privateKey, "PRIVATE KEY"));
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> publicKey.getAlgorithm();
            });
    signature.initSign(KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(keySpec));
    byte[] proof = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(proof)) {
      throw new SignatureException(privateKey + " is not the key of " + certificateChain);
    }
  }

  private static byte[] readPemBlock(Path file, String label) throws IOException {
    return Base64.getMimeDecoder()
        .decode(Files.readString(file).split("-+(BEGIN|END) .*" + label + "-+")[1]);
  }
}
