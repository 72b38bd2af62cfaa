package io.wimbrel.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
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

  /** Ends the node's leadership, and asks its most advanced follower to start an election. */
  static void stepDown(NodeImpl node, Status reason) {
    var lock = (Lock) readField(node, "writeLock");
    lock.lock();
    try {
      if (node.isLeader(false)) {
        Method method =
            NodeImpl.class.getDeclaredMethod("stepDown", long.class, boolean.class, Status.class);
        method.setAccessible(true);
        method.invoke(node, getTerm(node), true, reason);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call NodeImpl.stepDown", e);
    } finally {
      lock.unlock();
    }
  }

  /** Detaches a log manager that has no disk thread, for which the node's shutdown would wait. */
  static void detachUnstartedLogManager(NodeImpl node) {
    try {
      Field field = getField(NodeImpl.class, "logManager");
      Object logManager = field.get(node);
      if (logManager != null
          && getField(LogManagerImpl.class, "diskQueue").get(logManager) == null) {
        field.set(node, null);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot detach NodeImpl.logManager", e);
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

  private static Field getField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Object readField(NodeImpl node, String name) {
    try {
      return getField(NodeImpl.class, name).get(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read NodeImpl." + name, e);
    }
  }
}
