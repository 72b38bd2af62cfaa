package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import io.grpc.ServiceDescriptor;
import io.wimbrel.protocol.rpc.RpcPermissions;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** This module has the services of all others on its class path. */
class RpcPermissionsTest {
  @Test
  void hasOneRowForEveryProductionMethod() throws Exception {
    Set<String> methods = new HashSet<>();
    for (ClassPath.ClassInfo type :
        ClassPath.from(getClass().getClassLoader()).getTopLevelClassesRecursive("io.wimbrel")) {
      if (type.getName().endsWith("Grpc") && !type.getName().startsWith("io.wimbrel.testkit.")) {
        var service =
            (ServiceDescriptor) type.load().getMethod("getServiceDescriptor").invoke(null);
        service.getMethods().forEach(method -> methods.add(method.getFullMethodName()));
      }
    }

    assertThat(RpcPermissions.listMethods())
        .as(
            "the rows of RpcPermissions; add a grant for each new RPC, and delete those of old ones")
        .containsExactlyInAnyOrderElementsOf(methods);
  }
}
