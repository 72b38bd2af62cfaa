package io.wimbrel.protocol.cluster;

import com.google.common.collect.HashMultiset;
import java.util.Collection;

/** The effect of one provider's loss on a chunk. */
public final class ProviderLoss {
  private ProviderLoss() {}

  /**
   * Returns whether dataPieces pieces remain without any one provider.
   *
   * @param providers the name or id of each distinct piece's provider
   */
  public static boolean isSurvivable(Collection<?> providers, int dataPieces) {
    return !providers.isEmpty()
        && HashMultiset.create(providers).entrySet().stream()
            .allMatch(provider -> providers.size() - provider.getCount() >= dataPieces);
  }
}
