# Sourced by the launchers. Defines find_jdk, which exports JAVA_HOME for a JDK 25 or returns 1.
# Its arguments are additional candidate directories.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" "$@" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  echo "JDK 25 was not found. Install it (for example: sdk install java 25-tem) or set JAVA_HOME." >&2
  return 1
}
