package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * Whether recorded health reflects the hosts. It requires positive evidence from a failure detector
 * and from the shards. Fetch it before the health that it qualifies.
 *
 * @param unknownReasons why health may be wrong; empty when it is known
 */
public record HealthCertainty(List<String> unknownReasons) {
  @JsonProperty
  public boolean isHealthKnown() {
    return unknownReasons.isEmpty();
  }

  public String formatReasons() {
    return String.join("; ", unknownReasons);
  }

  /** Assesses the health of the whole cluster. */
  public static HealthCertainty fetchCertainty(ClusterAccess access) {
    return ShardSurvey.surveyAllShards(access).certainty();
  }
}
