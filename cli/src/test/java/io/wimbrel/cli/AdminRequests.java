package io.wimbrel.cli;

import io.wimbrel.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Queries the admin API of a local cluster. */
final class AdminRequests {
  private AdminRequests() {}

  static HttpResponse<String> sendRequest(LocalCluster cluster, String path)
      throws IOException, InterruptedException {
    String token = cluster.readAdminToken();
    var request =
        HttpRequest.newBuilder(cluster.getAdminUri().resolve("/api/v1/" + path))
            .header("Authorization", "Bearer " + token);
    try (var client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
