# shellcheck shell=bash
# Functions that bin/kindb, bin/test and .ci/run share.

REQUIRED_JAVA_VERSION=25

exit_with_error() {
  printf 'error: %s\n' "$1" >&2
  exit 1
}

# Succeeds if $1 is the home directory of a JDK of the required version.
is_required_jdk() {
  [[ -x $1/bin/javac ]] && grep -qs "^JAVA_VERSION=\"${REQUIRED_JAVA_VERSION}[.\"-]" "$1/release"
}

# Prints the home directory of the first suitable JDK, or fails.
find_jdk() {
  local candidate path_jdk=
  if command -v java >/dev/null; then
    path_jdk=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_jdk" /usr/lib/jvm/* /usr/java/* /usr/local/*jdk* /opt/*jdk* \
    /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    "${HOME:-}"/.cache/kindb/jdk/lib/jvm /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_required_jdk "$candidate"; then
      printf '%s\n' "$candidate"
      return
    fi
  done
  return 1
}

# Exports JAVA_HOME, or exits with instructions.
select_jdk() {
  JAVA_HOME=$(find_jdk) || exit_with_error "KinDB needs JDK $REQUIRED_JAVA_VERSION, and none was found in JAVA_HOME, \
PATH or the usual directories. Install one from https://adoptium.net or with your package manager \
(openjdk-$REQUIRED_JAVA_VERSION-jdk), and set JAVA_HOME to it."
  export JAVA_HOME
}

require_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "building KinDB needs Apache Maven 3.8 or newer. Install it, for example with: apt-get install maven"
}
