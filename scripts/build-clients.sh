#!/usr/bin/env bash
# Usage: build-clients.sh [--test | --lint]
# Installs missing dependencies and builds the edge's clients: a jar and an npm package in build/clients.
# --test also builds the examples and the tests' programs against those packages. --lint checks the sources.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh clients
command -v npm >/dev/null || scripts/install-packages.sh npm # Debian's npm conflicts with other builds of Node.js.
output_directory=$PWD/build/clients
mkdir -p "$output_directory"
exec 9>"$output_directory/lock" # The build and the lint can run side by side.
flock 9

mvn --quiet --batch-mode --offline --file clients/java/pom.xml -Dmaven.repo.local=/usr/share/maven-repo package
cp clients/java/target/hst-edge-client-*.jar "$output_directory"
export npm_config_audit=false npm_config_fund=false npm_config_loglevel=error
(
  cd clients/typescript
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci
  npm run build
  npm pack --pack-destination "$output_directory"
) >&2

test_directory=tests/system/edge_clients
case ${1:-} in
  --lint)
    git ls-files '*.java' | xargs checkstyle -c clients/java/checkstyle.xml
    npm --prefix clients/typescript run lint
    clients/typescript/node_modules/.bin/prettier --log-level warn --print-width 110 --check "$test_directory"/*.mjs
    ;;
  --test)
    program_directory=$output_directory/programs
    rm -rf "$program_directory"
    mkdir "$program_directory"
    cp "$output_directory"/*.jar "$program_directory/hst-edge-client.jar"
    javac -Xlint:all -Werror -cp "$program_directory/*" -d "$program_directory" clients/java/examples/*.java \
      "$test_directory"/*.java
    cp clients/typescript/examples/dist/pipe.js "$test_directory"/*.mjs "$program_directory"
    echo '{"type": "module"}' >"$program_directory/package.json"
    npm --prefix "$program_directory" install --prefer-offline "$output_directory"/*.tgz >&2
    ;;
esac
