package hst.edge;

/** No thread of a session keeps the virtual machine running. */
final class DaemonThreads {
  private DaemonThreads() {}

  static Thread createThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }
}
