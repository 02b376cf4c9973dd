import hst.edge.EdgeOptions;
import hst.edge.EdgeSession;
import hst.edge.SessionEnd;
import hst.edge.SessionEndedException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Copies standard input to a session, and the session to standard output. */
final class Pipe {
  /** The arguments are AUTHORITY_FILE TOKEN_FILE HOST:PORT.... */
  public static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[1]));
    EdgeOptions.Builder options =
        EdgeOptions.builder()
            .authorityFile(Path.of(arguments[0]))
            .logonToken(() -> token)
            .maxResumeAge(Duration.ofMinutes(1));
    for (int index = 2; index < arguments.length; ++index) {
      URI edge = URI.create("tls://" + arguments[index]);
      options.addEdge(edge.getHost(), edge.getPort());
    }

    SessionEnd end;
    try (EdgeSession session = EdgeSession.connect(options.build())) {
      new Thread(() -> copyInput(session.getOutputStream())).start();
      session.getInputStream().transferTo(System.out);
      end = session.awaitEnd();
    } catch (SessionEndedException error) {
      end = error.getEnd();
    }
    if (!end.isCompleted()) {
      System.err.printf("%s%nsaved_offset=%d sent_offset=%d%n", end.text(), end.savedOffset(), end.sentOffset());
    }
    System.exit(end.isCompleted() ? 0 : 1);
  }

  private static void copyInput(OutputStream output) {
    try {
      System.in.transferTo(output);
      output.close();
    } catch (IOException expected) {
      // The main thread reports the end of the session.
    }
  }
}
