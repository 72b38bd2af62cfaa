package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostProvidersTest {
  @Test
  void providerReachesShardsWhenTheFeatureLevelRisesAndWhenItChanges(@TempDir Path directory) {
    try (var store = MetadataStore.open(directory, 1)) {
      var tables = new ClusterTables(store);
      var host =
          HostRecord.newBuilder().setProvider("a").setStatus(HostStatus.newBuilder().setHostId(1));
      assertThat(tables.putHost(host, 1).getStatus().getProviderId()).isZero();

      tables.raiseFeatureLevel(FeatureLevels.LEVEL_2, 2);
      HostRecord resized = tables.putHost(tables.findHost(1).toBuilder().setCapacityBytes(1), 3);
      assertThat(resized.getStatus().getProviderId()).isNotZero();
      assertThat(tables.getVersion().getHostEventSequence()).isEqualTo(2);

      HostRecord relabelled = tables.putHost(resized.toBuilder().setProvider("b"), 4);
      assertThat(relabelled.getStatus().getProviderId())
          .isNotIn(0, resized.getStatus().getProviderId());
      assertThat(tables.getVersion().getHostEventSequence()).isEqualTo(4);
    }
  }
}
