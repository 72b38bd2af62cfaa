package io.wimbrel.raft;

import java.util.List;

/** The system properties that SOFAJRaft's classes read when they are initialized. */
final class LibraryProperties {
  static final int SNAPSHOT_BLOCK_BYTES = 8 << 20;

  private LibraryProperties() {}

  /** Must precede any use of the library. A property from the command line stands. */
  static void setProperties() {
    // The library grows a snapshot read buffer by this size, copying it each time; its default is 1
    // KiB.
    System.getProperties()
        .putIfAbsent("jraft.byte_buf.size", Integer.toString(SNAPSHOT_BLOCK_BYTES));
    // These pools are shared by all groups; by default each keeps a thread or more per core.
    for (String pool :
        List.of(
            "timer.global_election_timer_workers",
            "timer.global_vote_timer_workers",
            "timer.global_step_down_timer_workers",
            "timer.global_scheduler_workers",
            "closure.threadpool.size.min",
            "internal.closure.threadpool.size.min",
            "rpc.closure.threadpool.size.min",
            "append.entries.threads.send")) {
      System.getProperties().putIfAbsent("jraft." + pool, "2");
    }
  }
}
