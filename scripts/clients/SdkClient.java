import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;

// Transfers directory trees with the default settings of the AWS SDK, for scripts/test-clients.
// Usage: upload DIRECTORY PREFIX | download PREFIX DIRECTORY | list PREFIX | delete PREFIX

static final int THREAD_COUNT = 8;
static final String BUCKET = System.getenv("WIMBREL_BUCKET");
static final S3Client CLIENT =
    S3Client.builder().endpointOverride(URI.create(System.getenv("AWS_ENDPOINT_URL"))).build();

void main(String[] arguments) throws Exception {
  switch (arguments[0]) {
    case "upload" -> uploadTree(Path.of(arguments[1]), arguments[2]);
    case "download" -> downloadTree(arguments[1], Path.of(arguments[2]));
    case "list" -> listKeys(arguments[1]).forEach(IO::println);
    case "delete" -> deleteTree(arguments[1]);
    default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
  }
}

Stream<String> listKeys(String prefix) {
  var pages = CLIENT.listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix));
  return pages.contents().stream().map(S3Object::key);
}

void runConcurrently(Stream<Callable<Object>> tasks) throws Exception {
  try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
    for (Future<Object> result : executor.invokeAll(tasks.toList())) {
      result.get();
    }
  }
}

void uploadTree(Path root, String prefix) throws Exception {
  try (Stream<Path> paths = Files.walk(root).filter(Files::isRegularFile)) {
    runConcurrently(paths.map(path -> () -> {
      String key = prefix + root.relativize(path);
      return CLIENT.putObject(request -> request.bucket(BUCKET).key(key), path);
    }));
  }
}

void downloadTree(String prefix, Path outputDirectory) throws Exception {
  runConcurrently(listKeys(prefix).map(key -> () -> {
    Path path = outputDirectory.resolve(key.substring(prefix.length()));
    Files.createDirectories(path.getParent());
    return CLIENT.getObject(request -> request.bucket(BUCKET).key(key), path);
  }));
}

void deleteTree(String prefix) {
  listKeys(prefix)
      .map(key -> ObjectIdentifier.builder().key(key).build())
      .gather(Gatherers.windowFixed(1000))
      .forEach(batch ->
          CLIENT.deleteObjects(
              request -> request.bucket(BUCKET).delete(delete -> delete.objects(batch))));
}
