# Sourced by the launchers.

# Exports JAVA_HOME for a JDK 25, or returns 1. The arguments are additional candidate directories.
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

# Usage: run_wimbrel JVM_OPTIONS_FILE CLASS_PATH ARGUMENT... Replaces the shell with the JVM.
run_wimbrel() {
  local options
  case "${3:-} ${4:-}" in
    # AES-GCM needs the optimizing compiler: without it, a backup takes ten times as long.
    server\ * | demo\ * | scenario\ * | bench\ * | simulate\ * | "metadata backup" | "metadata restore")
      options=("@$1")
      ;;
    *)
      # Other commands code no pieces and end before the optimizing compiler could pay off.
      mapfile -t options < <(grep -v -e '^#' -e jdk.incubator.vector "$1")
      options+=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC)
      # See docs/deployment.md. A stale archive is ignored; its warning would corrupt --json output.
      if [[ -f ${1%/*}/commands.jsa ]]; then
        options+=("-XX:SharedArchiveFile=${1%/*}/commands.jsa" -Xlog:disable)
      fi
      ;;
  esac
  local role=
  [[ ${3:-} != server ]] || role=${4:-}
  if [[ " ${*:3} " =~ ^\ scenario\ node(\ .*)?\ (metadata|scheduler|worker|gateway|host)-[0-9]+\  ]]; then
    role=${BASH_REMATCH[2]}
  fi
  if [[ -n $role ]]; then
    # The role's options depend on the heap limit, which only a JVM with the same options knows.
    mapfile -t -O "${#options[@]}" options < <(CLASSPATH=$2 "$JAVA_HOME/bin/java" "${options[@]}" \
      -XX:-AlwaysPreTouch io.wimbrel.protocol.node.JvmSettings "$role" 2>/dev/null | grep '^-X')
  fi
  # JRaft handles SIGUSR2, with which Flight Recorder would otherwise sample threads, by dumping its
  # state to files. A recording would then stall a metadata node.
  export _JAVA_SR_SIGNUM=${_JAVA_SR_SIGNUM:-50}
  CLASSPATH=$2 exec "$JAVA_HOME/bin/java" "${options[@]}" io.wimbrel.cli.Main "${@:3}"
}
