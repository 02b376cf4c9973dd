import hst.edge.EdgeOptions;
import hst.edge.EdgeSession;
import hst.edge.SessionEnd;
import hst.edge.SessionEndedException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Writes 300 bytes of standard input without a resume handler, and closes the session at the end of the input. */
final class SingleOrder {
  /** The arguments are RETRY_TIMEOUT_MS MAX_RESUME_AGE_MS AUTHORITY_FILE TOKEN_FILE HOST:PORT. */
  public static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[3]));
    URI edge = URI.create("tls://" + arguments[4]);
    EdgeOptions.Builder options =
        EdgeOptions.builder()
            .addEdge(edge.getHost(), edge.getPort())
            .authorityFile(Path.of(arguments[2]))
            .logonToken(() -> token)
            .retryTimeout(Duration.ofMillis(Long.parseLong(arguments[0])));
    if (!arguments[1].equals("default")) {
      options.maxResumeAge(Duration.ofMillis(Long.parseLong(arguments[1])));
    }
    try (EdgeSession session = EdgeSession.connect(options.build())) {
      session.getOutputStream().write(System.in.readNBytes(300));
      System.in.readAllBytes();
    } catch (SessionEndedException error) {
      SessionEnd end = error.getEnd();
      System.err.printf("saved_offset=%d sent_offset=%d%n", end.savedOffset(), end.sentOffset());
      System.exit(1);
    }
  }
}
