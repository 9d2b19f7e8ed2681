package io.kindb.server.process;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A new key, and its certificate for one host and for loopback. */
record SelfSignedCertificate(PrivateKey key, X509Certificate certificate) {
  /** RFC 5280 reserves this time for a certificate without an expiry. */
  private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

  private static final int SERIAL_NUMBER_BITS = 127;

  static SelfSignedCertificate generate(String host) {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      return new SelfSignedCertificate(
          keys.getPrivate(), signCertificate(keys, normalizeHost(host)));
    } catch (IOException | GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot generate a certificate for host=" + host, exception);
    }
  }

  /** Returns {@code host} as a certificate names it. */
  static String normalizeHost(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host : address.getHostAddress().replaceFirst("%.*", "");
  }

  SslContext createContext() {
    try {
      return SslContextBuilder.forServer(key, certificate).sslProvider(SslProvider.JDK).build();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot use a generated certificate", exception);
    }
  }

  /**
   * The subject is unique, so that one file of trusted certificates can hold those of all nodes.
   */
  private static X509Certificate signCertificate(KeyPair keys, String host)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    var serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
    var subject = new X500Principal("CN=KinDB node " + serialNumber.toString(16));
    GeneralName[] names =
        Stream.of(host, "localhost", "127.0.0.1")
            .distinct()
            .map(SelfSignedCertificate::encodeName)
            .toArray(GeneralName[]::new);
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    subject,
                    serialNumber,
                    Date.from(Instant.EPOCH),
                    Date.from(NO_EXPIRY),
                    subject,
                    keys.getPublic())
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                    Extension.extendedKeyUsage,
                    false,
                    new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }

  private static GeneralName encodeName(String name) {
    boolean isAddress = NetUtil.createInetAddressFromIpAddressString(name) != null;
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }
}
