package hst.edge;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** The settings of a session. At least one edge and the logon token are required. */
public final class EdgeOptions {
  final List<InetSocketAddress> edges;
  final Supplier<String> logonToken;
  final byte[] logonParameters;
  final SSLSocketFactory socketFactory;
  final Duration timeout;
  final Duration retryTimeout;
  final Duration maxResumeAge;
  final Predicate<ResumeRequest> resumeHandler;
  final Consumer<ConnectionState> stateListener;
  final int bufferSize;

  private EdgeOptions(Builder builder) {
    edges = List.copyOf(builder.edges);
    logonToken = builder.logonToken;
    logonParameters = builder.logonParameters;
    socketFactory =
        Objects.requireNonNullElseGet(
            builder.socketFactory, () -> (SSLSocketFactory) SSLSocketFactory.getDefault());
    timeout = builder.timeout;
    retryTimeout = builder.retryTimeout;
    maxResumeAge = builder.maxResumeAge;
    resumeHandler = Objects.requireNonNullElse(builder.resumeHandler, this::isWithinMaxResumeAge);
    stateListener = builder.stateListener;
    bufferSize = builder.bufferSize;
  }

  /** Returns a builder with the default settings. */
  public static Builder builder() {
    return new Builder();
  }

  private boolean isWithinMaxResumeAge(ResumeRequest request) {
    return request.unsavedSize() == 0 || request.unsavedAge().compareTo(maxResumeAge) < 0;
  }

  /** Builds {@link EdgeOptions}. Callbacks run on the session's thread, and must not wait for the session. */
  public static final class Builder {
    private final List<InetSocketAddress> edges = new ArrayList<>();
    private Supplier<String> logonToken;
    private byte[] logonParameters = Messages.createDefaultLogonParameters();
    private SSLSocketFactory socketFactory;
    private Duration timeout = Duration.ofSeconds(5);
    private Duration retryTimeout = Duration.ofSeconds(60);
    private Duration maxResumeAge = Duration.ZERO;
    private Predicate<ResumeRequest> resumeHandler;
    private Consumer<ConnectionState> stateListener = state -> {};
    private int bufferSize = 1 << 20;

    private Builder() {}

    /** Adds an edge, or a load balancer in front of several. The edge's certificate must name {@code host}. */
    public Builder addEdge(String host, int port) {
      edges.add(InetSocketAddress.createUnresolved(host, port));
      return this;
    }

    /** Sets the source of the account's logon token. Each reconnect asks it, as it needs an unexpired token. */
    public Builder logonToken(Supplier<String> source) {
      logonToken = Objects.requireNonNull(source);
      return this;
    }

    /** Sets the 16 bytes of the logon request that the gateway's application defines. */
    public Builder logonParameters(byte[] parameters) {
      if (parameters.length != Messages.LOGON_PARAMETERS_SIZE) {
        throw new IllegalArgumentException("logonParameters has " + parameters.length + " bytes, not 16");
      }
      logonParameters = parameters.clone();
      return this;
    }

    /** Sets the TLS context, instead of the platform's default. */
    public Builder sslContext(SSLContext context) {
      socketFactory = context.getSocketFactory();
      return this;
    }

    /** Sets a TLS context that trusts only the certificate authorities of a PEM file. */
    public Builder authorityFile(Path file) throws IOException, GeneralSecurityException {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      try (InputStream input = Files.newInputStream(file)) {
        for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
          authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
        }
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return sslContext(context);
    }

    /** Sets how long an edge may be silent before the session reconnects. The default is 5 s. */
    public Builder timeout(Duration duration) {
      timeout = checkDuration("timeout", duration, 2);
      return this;
    }

    /** Sets how long a logon, a reconnect or {@link EdgeSession#close()} may take. The default is 60 s. */
    public Builder retryTimeout(Duration duration) {
      retryTimeout = checkDuration("retryTimeout", duration, 1);
      return this;
    }

    /**
     * Sets the age below which unsaved bytes are sent again after a failure. With the default of zero, a session
     * that has unsaved bytes ends instead, and reports its final offset.
     */
    public Builder maxResumeAge(Duration duration) {
      maxResumeAge = checkDuration("maxResumeAge", duration, 0);
      return this;
    }

    /**
     * Decides after each reconnect, instead of {@code maxResumeAge}: true resumes, and false ends the session. A
     * gateway's failure within {@code maxResumeAge} causes no reconnect. An exception counts as false.
     */
    public Builder resumeHandler(Predicate<ResumeRequest> handler) {
      resumeHandler = Objects.requireNonNull(handler);
      return this;
    }

    /** Sets the listener for changes of the connection's state. It runs on its own thread, and may use the session. */
    public Builder stateListener(Consumer<ConnectionState> listener) {
      stateListener = Objects.requireNonNull(listener);
      return this;
    }

    /** Sets the number of unsaved bytes at which writes block, and the limit of unread ones. 1 MiB by default. */
    public Builder bufferSize(int size) {
      if (size < Messages.MAX_BODY_SIZE) {
        throw new IllegalArgumentException("bufferSize=" + size + " is below " + Messages.MAX_BODY_SIZE);
      }
      bufferSize = size;
      return this;
    }

    /** Returns the options. */
    public EdgeOptions build() {
      if (edges.isEmpty() || logonToken == null) {
        throw new IllegalStateException("addEdge() and logonToken() are required");
      }
      return new EdgeOptions(this);
    }

    private static Duration checkDuration(String name, Duration duration, long minMillis) {
      if (duration.toMillis() < minMillis || duration.toMillis() > Integer.MAX_VALUE) {
        throw new IllegalArgumentException(
            "%s=%s is not between %d and %d ms".formatted(name, duration, minMillis, Integer.MAX_VALUE));
      }
      return duration;
    }
  }
}
