package hst.edge;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Calls the state listener in order on a thread of its own, so that it may block, throw or use the session. */
final class StateNotifier {
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> DaemonThreads.createThread("hst-edge-listener", task));
  private final Consumer<ConnectionState> listener;
  private ConnectionState state = ConnectionState.RECONNECTING;

  StateNotifier(Consumer<ConnectionState> listener) {
    this.listener = listener;
  }

  ConnectionState getState() {
    return state;
  }

  void setState(ConnectionState newState) {
    if (newState != state) {
      state = newState;
      executor.execute(() -> listener.accept(newState));
    }
  }
}
