package io.wimbrel.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.locks.Lock;

/**
 * Accesses the state that {@link NodeImpl} does not expose, by reflection on the pinned version.
 */
final class NodeInternals {
  private NodeInternals() {}

  static LogManager getLogManager(NodeImpl node) {
    return (LogManager) readField(node, "logManager");
  }

  static SnapshotExecutor getSnapshotExecutor(NodeImpl node) {
    return (SnapshotExecutor) readField(node, "snapshotExecutor");
  }

  /**
   * Replaces the leader's replicator for a voter with a new one. Returns false if there is none.
   */
  static boolean restartReplicator(NodeImpl node, PeerId peerId) {
    var lock = (Lock) readField(node, "writeLock");
    var replicators = (ReplicatorGroup) readField(node, "replicatorGroup");
    lock.lock();
    try {
      return node.isLeader(false)
          && replicators.stopReplicator(peerId)
          && replicators.addReplicator(peerId);
    } finally {
      lock.unlock();
    }
  }

  static long getTerm(NodeImpl node) {
    try {
      Method method = NodeImpl.class.getDeclaredMethod("getCurrentTerm");
      method.setAccessible(true);
      return (Long) method.invoke(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call NodeImpl.getCurrentTerm", e);
    }
  }

  private static Object readField(NodeImpl node, String name) {
    try {
      Field field = NodeImpl.class.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read NodeImpl." + name, e);
    }
  }
}
