import hst.edge.ConnectionState;
import hst.edge.EdgeOptions;
import hst.edge.EdgeSession;
import hst.edge.SessionEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes 300 bytes of standard input, acts as in a scenario of check_api.py, and prints the states and the end. */
final class ApiScenario {
  private final CompletableFuture<EdgeSession> futureSession = new CompletableFuture<>();
  private final CompletableFuture<Void> closedState = new CompletableFuture<>();
  private final AtomicInteger tokenRequestCount = new AtomicInteger();
  private final String scenario;

  private ApiScenario(String scenario) {
    this.scenario = scenario;
  }

  /** The arguments are SCENARIO AUTHORITY_FILE TOKEN_FILE HOST:PORT. */
  public static void main(String[] arguments) throws Exception {
    new ApiScenario(arguments[0]).runSession(Path.of(arguments[1]), URI.create("tls://" + arguments[3]));
  }

  private void runSession(Path authorityFile, URI edge) throws Exception {
    EdgeSession session =
        EdgeSession.connect(
            EdgeOptions.builder()
                .addEdge(edge.getHost(), edge.getPort())
                .authorityFile(authorityFile)
                .logonToken(this::getLogonToken)
                .resumeHandler(request -> decideResume())
                .stateListener(this::handleState)
                .build());
    session.getOutputStream().write(System.in.readNBytes(300));
    futureSession.complete(session);
    if (scenario.equals("interrupted_close")) {
      Thread.currentThread().interrupt();
      try {
        session.close();
      } catch (IOException expected) {
        Thread.interrupted();
      }
    }
    SessionEnd end = session.awaitEnd();
    closedState.join();
    System.out.print(end.isCompleted() ? "completed" : "incomplete");
    System.err.printf("saved_offset=%d sent_offset=%d%n", end.savedOffset(), end.sentOffset());
    System.exit(1);
  }

  private String getLogonToken() {
    if (scenario.equals("throwing_token_source") && tokenRequestCount.incrementAndGet() == 2) {
      throw new IllegalStateException("the second token request fails");
    }
    return "logon-token";
  }

  private boolean decideResume() {
    try {
      switch (scenario) {
        case "throwing_handler" -> throw new IllegalStateException("the handler fails");
        case "aborting_handler" -> futureSession.join().abort();
        case "finishing_handler" -> futureSession.join().getOutputStream().close();
        default -> {
          return true;
        }
      }
      return false;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void handleState(ConnectionState state) {
    System.out.print(state.name().toLowerCase(Locale.ROOT) + " ");
    if (state == ConnectionState.CLOSED) {
      closedState.complete(null);
    } else if (scenario.equals("throwing_listener")) {
      throw new IllegalStateException("the listener fails");
    } else if (scenario.equals("closing_listener") && state == ConnectionState.RECONNECTING) {
      try {
        futureSession.join().close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
