package hst.edge;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One TLS connection of a session. The caller's thread reads from it, and a thread of its own writes. */
final class EdgeConnection implements AutoCloseable {
  private final EdgeOptions options;
  private final SessionMonitor monitor;
  private final Socket socket = new Socket();
  private final ByteBuffer inputBuffer = Messages.allocateBuffer(1 << 17); // Holds a body of any 16-bit size.
  private InputStream input;
  private boolean isPingUnanswered;

  EdgeConnection(EdgeOptions options, SessionMonitor monitor) {
    this.options = options;
    this.monitor = monitor;
  }

  void sendLogon(InetSocketAddress edge, byte[] logonToken) throws IOException {
    int timeoutMillis = (int) options.timeout.toMillis();
    socket.connect(new InetSocketAddress(edge.getHostString(), edge.getPort()), timeoutMillis);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    SSLSocket tls = (SSLSocket) options.socketFactory.createSocket(socket, edge.getHostString(), edge.getPort(), true);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tls.setSSLParameters(parameters);
    tls.startHandshake();
    socket.setSoTimeout(timeoutMillis / 2);
    input = tls.getInputStream();
    OutputStream output = tls.getOutputStream();
    monitor.updateState(protocol -> protocol.startLogon(logonToken));
    DaemonThreads.createThread("hst-edge-writer", () -> copyOutput(output)).start();
  }

  /** Waits for at most half of the timeout, and hands the messages that have arrived to the session. */
  void receiveMessages() throws IOException {
    try {
      int count = input.read(inputBuffer.array(), inputBuffer.position(), inputBuffer.remaining());
      if (count < 0) {
        throw new EOFException("the edge has closed the connection");
      }
      isPingUnanswered = false;
      inputBuffer.position(inputBuffer.position() + count);
      monitor.updateState(this::handleBufferedMessages);
    } catch (SocketTimeoutException error) {
      if (isPingUnanswered) {
        throw new SocketTimeoutException("the edge was silent for " + options.timeout.toMillis() + " ms");
      }
      isPingUnanswered = true;
      monitor.updateState(SessionProtocol::requestPing);
    }
  }

  /** Closes the TCP socket, because closing the TLS socket would wait for a blocked write. */
  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void handleBufferedMessages(SessionProtocol protocol) {
    inputBuffer.flip();
    while (protocol.isConnected() && inputBuffer.remaining() >= Messages.HEADER_SIZE) {
      int type = Messages.readUnsignedShort(inputBuffer.mark());
      int bodySize = Messages.readUnsignedShort(inputBuffer);
      if (inputBuffer.remaining() < bodySize) {
        inputBuffer.reset();
        break;
      }
      protocol.handleMessage(type, inputBuffer.slice(inputBuffer.position(), bodySize).order(ByteOrder.LITTLE_ENDIAN));
      inputBuffer.position(inputBuffer.position() + bodySize);
    }
    inputBuffer.compact();
  }

  private void copyOutput(OutputStream output) {
    try {
      byte[] bytes;
      while ((bytes = monitor.takeOutput(protocol -> !socket.isClosed())) != null) {
        output.write(bytes);
      }
    } catch (IOException | InterruptedException expected) {
      // The reading thread notices the failure, after the messages that the edge has already sent.
    }
  }
}
