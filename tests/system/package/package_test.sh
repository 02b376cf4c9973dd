#!/usr/bin/env bash
# Usage: package_test.sh cmake_install|debian_package|fetch_content BUILD_DIRECTORY
# Installs HST into a temporary directory by one method, and uses that copy as docs/guides/installation.md describes.
set -euxo pipefail
test_directory=$(realpath "$(dirname "$0")")
build_directory=$2
work_directory=$(mktemp -d)
server_pids=()
trap '((${#server_pids[@]} == 0)) || { kill "${server_pids[@]}" && wait; }; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export CCACHE_BASEDIR=$work_directory CMAKE_CXX_COMPILER_LAUNCHER=ccache CMAKE_GENERATOR=Ninja
export CMAKE_BUILD_PARALLEL_LEVEL=2 # Other tests run at the same time.

# check_project SOURCE_DIRECTORY CMAKE_OPTION
check_project() {
  local output_directory=build-${1##*/}
  cmake -S "$1" -B "$output_directory" "$2"
  cmake --build "$output_directory"
  python3 "$test_directory/check_examples.py" "$output_directory"
}

# check_program PREFIX
check_program() {
  PATH=$1/bin:$PATH
  [[ $(command -v hst) == "$1/bin/hst" ]]
  library_directory=$(dirname "$(find "$1" -name libhst.so.1)")
  hst run "$test_directory/scenario.toml" --output-directory output
}

check_pkg_config() {
  local source=$1/share/doc/hst/examples/poll_client.c flags
  export PKG_CONFIG_PATH=$library_directory/pkgconfig
  read -ra flags < <(pkg-config --cflags --libs hst)
  cc "$source" "${flags[@]}" -o shared_client
  [[ $(LD_LIBRARY_PATH=$library_directory ./shared_client 2>&1) == *usage:* ]]
  rm "$library_directory"/libhst.so*
  read -ra flags < <(pkg-config --static --cflags --libs hst)
  cc "$source" "${flags[@]}" -o static_client
  [[ $(./static_client 2>&1) == *usage:* ]]
}

# A C++ program that was linked against version 1 must not bind to the changed classes.
check_sonames() {
  [[ $(nm -D --defined-only "$library_directory/libhst.so.1") != *" _Z"* ]]
  [[ ! -e $library_directory/libhst-server.so.1 ]]
}

# Starts the command in the background, and waits for its first line.
start_server() {
  local descriptor
  exec {descriptor}< <(exec "$@")
  server_pids+=($!)
  read -r -u "$descriptor"
}

# check_exchange_example PREFIX
check_exchange_example() {
  local source_directory=$1/share/doc/hst/examples/exchange
  cmake -S "$source_directory" -B exchange -DCMAKE_PREFIX_PATH="$1"
  cmake --build exchange
  # The example has fixed ports, so each run uses a loopback address of its own.
  sed "s/127.0.0.1/127.$((($$ >> 16) + 1)).$(($$ >> 8 & 255)).$(($$ & 255))/" "$source_directory/cluster.toml" \
    >exchange/cluster.toml
  start_server hst up --directory exchange
  hst token --cluster exchange/cluster.toml --account book:CORE >exchange/engine.token
  start_server exchange/exchange_engine exchange/cluster.toml exchange/engine.token CORE primary
  printf 'buy 1 10 100 CORE\nsell 2 10 99 CORE\n' |
    timeout 60 hst connect --cluster exchange/cluster.toml --account alice >exchange/replies.txt
  printf 'fill %d 10 100 1 CORE\n' 1 2 | diff - <(grep fill exchange/replies.txt)
}

# check_python_example PREFIX PACKAGE_DIRECTORY
check_python_example() {
  start_server hst up --directory venue
  hst token --cluster venue/cluster.toml --account alice >alice.token
  LD_LIBRARY_PATH=$library_directory PYTHONPATH=$2 \
    python3 "$1/share/doc/hst/examples/terminal.py" venue/cluster.toml alice.token >replies.txt
  printf 'order %d is placed\n' 1 2 3 | diff - replies.txt
}

test_cmake_install() {
  # An installation must work after it has been moved.
  cmake --install "$build_directory" --prefix "$PWD/original"
  mv original prefix
  check_program "$PWD/prefix"
  check_project prefix/share/doc/hst/examples -DCMAKE_PREFIX_PATH="$PWD/prefix"
  check_project "$test_directory/consumer" -DCMAKE_PREFIX_PATH="$PWD/prefix"
  [[ ! $(ldd "$library_directory/libhst.so") =~ httplib|prometheus|spdlog|toml ]]
  check_sonames
  cp -r "$test_directory/../../../python" .
  /usr/bin/python3 -m pip install --no-index --no-build-isolation --target site-packages ./python
  check_python_example prefix site-packages
  check_exchange_example "$PWD/prefix"
  check_pkg_config "$PWD/prefix"
}

test_debian_package() {
  cpack --config "$build_directory/CPackConfig.cmake" -B "$PWD"
  [[ $(dpkg-deb --field hst_*.deb Depends) == *libssl3* ]]
  dpkg-deb --extract hst_*.deb root
  check_program "$PWD/root/usr"
  check_python_example root/usr root/usr/lib/python3/dist-packages
  plugin_directory=$(tshark -G folders | sed -n 's/^Global Lua Plugins:\s*//p')
  diff -r --exclude=CMakeLists.txt "$test_directory/../../../wireshark" "root$plugin_directory/hst"

  install -D -t root/etc/hst root/usr/share/hst/cluster.toml
  hst init --directory root/etc/hst
  for unit in hst-node@ hst-controller@ hst-edge@; do
    sed "s|^ExecStart=|&$PWD/root/usr/bin/|" "root/usr/lib/systemd/system/$unit.service" >"$unit.service"
  done
  systemd-analyze verify --recursive-errors=no ./hst-node@gateway-0.service ./hst-controller@controller-0.service \
    ./hst-edge@edge-0.service
}

test_fetch_content() {
  # A new repository includes uncommitted changes, and omits what the library must not need.
  git init --quiet --initial-branch=main repository
  cp -r "$test_directory"/../../../{CMakeLists.txt,cmake,include,src} repository
  git -C repository add .
  git -C repository -c user.name=test -c user.email=test@example.com commit --quiet --no-gpg-sign --message test
  CMAKE_BUILD_PARALLEL_LEVEL=$(nproc)
  check_project "$test_directory/consumer" -DREPOSITORY_URL="file://$PWD/repository"
}

"test_$1"
