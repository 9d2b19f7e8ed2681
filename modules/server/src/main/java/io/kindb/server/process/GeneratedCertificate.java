package io.kindb.server.process;

import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's self-signed certificate. Clients may pin it, so it has no expiry, and is replaced only
 * if it is unusable or does not name the advertised host.
 */
final class GeneratedCertificate {
  static final String DIRECTORY_NAME = "tls";

  private static final Logger LOGGER = LoggerFactory.getLogger(GeneratedCertificate.class);

  /** RFC 5280 reserves this time for a certificate without an expiry. */
  private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

  private static final int SERIAL_NUMBER_BITS = 127;

  private final Path directory;
  private final TlsFiles files;
  private final String host;

  GeneratedCertificate(Path dataDirectory, String advertisedHost) {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    files = new TlsFiles(directory.resolve("generated.crt"), directory.resolve("generated.key"));
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(advertisedHost);
    host = address == null ? advertisedHost : address.getHostAddress().replaceFirst("%.*", "");
  }

  SslContext loadContext() {
    if (Files.exists(files.certificateChain())) {
      try {
        SslContext context = files.createContext();
        Collection<List<?>> names = files.readCertificate().getSubjectAlternativeNames();
        if (names != null && names.stream().anyMatch(name -> name.contains(host))) {
          return context;
        }
      } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
        LOGGER.warn(
            "replacing the unusable certificate in {}: {}", directory, exception.getMessage());
      }
    }
    generateFiles();
    LOGGER.info("generated the self-signed certificate {} for {}", files.certificateChain(), host);
    return files.createContext();
  }

  private void generateFiles() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      Files.createDirectories(directory);
      writePemFile(
          files.privateKey(),
          "rw-------",
          new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
      writePemFile(
          files.certificateChain(),
          "rw-r--r--",
          new PemObject("CERTIFICATE", signCertificate(keys)));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write a certificate to %s: %s".formatted(directory, exception), exception);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot generate a certificate for host=" + host, exception);
    }
  }

  /**
   * The subject is unique, so that one file of trusted certificates can hold those of all nodes.
   */
  private byte[] signCertificate(KeyPair keys) throws IOException, OperatorCreationException {
    var serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
    var subject = new X500Principal("CN=KinDB node " + serialNumber.toString(16));
    GeneralName[] names =
        Stream.of(host, "localhost", "127.0.0.1")
            .distinct()
            .map(GeneratedCertificate::encodeName)
            .toArray(GeneralName[]::new);
    return new JcaX509v3CertificateBuilder(
            subject,
            serialNumber,
            Date.from(Instant.EPOCH),
            Date.from(NO_EXPIRY),
            subject,
            keys.getPublic())
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
        .addExtension(
            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
        .getEncoded();
  }

  private static GeneralName encodeName(String name) {
    boolean isAddress = NetUtil.createInetAddressFromIpAddressString(name) != null;
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }

  private static void writePemFile(Path file, String permissions, PemObject content)
      throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try (var writer = new PemWriter(Files.newBufferedWriter(file, StandardOpenOption.SYNC))) {
      writer.writeObject(content);
    }
  }
}
