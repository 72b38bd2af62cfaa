package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.cluster.LocalCluster;
import java.util.Random;

/** The files file-0, file-1 and so on of a cluster's default bucket, with distinct contents. */
record NumberedFiles(LocalCluster cluster, int fileBytes) {
  void uploadFile(int fileIndex) {
    cluster.getDefaultBucket().putObject("file-" + fileIndex, createContent(fileIndex));
  }

  void assertContents(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      assertThat(cluster.getDefaultBucket().getObject("file-" + index))
          .isEqualTo(createContent(index));
    }
  }

  private byte[] createContent(int fileIndex) {
    byte[] content = new byte[fileBytes];
    new Random(fileIndex).nextBytes(content);
    return content;
  }
}
