#!/usr/bin/env bash
# Links the objects of build/release/hst into build/static/hst, which needs no shared library.
set -euo pipefail
cd "$(dirname "$0")/.."

output_directory=$PWD/build/static
dependency_archive=$output_directory/libdependencies.a
# Debian ships these only as shared libraries.
shared_only_packages=(libcpp-httplib-dev libfmt-dev libisal-dev libspdlog-dev libtomlplusplus-dev prometheus-cpp-dev)
shared_only_pattern='/lib(cpp-httplib|fmt|isal|spdlog|tomlplusplus|prometheus-cpp-core)\.so'

# Unpacks the source packages NAME=VERSION... into the current directory, without changing the system's APT sources.
download_sources() {
  mkdir -p lists/partial
  # shellcheck disable=SC2016 # APT expands the fields.
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' | sort -u >sources.list
  local apt_get=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
  "${apt_get[@]}" update
  "${apt_get[@]}" source "$@"
}

build_dependencies() (
  rm -rf "$output_directory"
  mkdir -p "$output_directory/sources"
  cd "$output_directory/sources"
  download_sources "$@"
  python3 cpp-httplib-*/split.py --out httplib
  # shellcheck disable=SC2046 # pkg-config prints several flags.
  find httplib/httplib.cc fmtlib-*/src/{format,os}.cc {spdlog,tomlplusplus}-*/src prometheus-cpp-*/core/src \
    -name '*.cc' -print0 -o -name '*.cpp' -print0 |
    xargs -0 -P "$(nproc)" -I{} c++ -std=c++20 -O2 -DNDEBUG -w -ffunction-sections \
      $(pkg-config --cflags cpp-httplib spdlog tomlplusplus) -c {} -o {}.o
  # libcrypto.a also defines gf_mul.
  make -s -C libisal-*/ -f Makefile.unx -j "$(nproc)" units=erasure_code D=gf_mul=isal_gf_mul lib
  find . -name '*.o' -exec ar qcs "$dependency_archive" {} +
)

scripts/install-packages.sh static
scripts/build.sh

mapfile -t sources < <(dpkg-query -W -f '${source:Package}=${source:Version}\n' "${shared_only_packages[@]}")
if ! grep -qsxF "${sources[*]}" "$output_directory/versions"; then
  build_dependencies "${sources[@]}" >&2
  echo "${sources[*]}" >"$output_directory/versions"
fi

cd build/release
mapfile -t link_inputs < <(ninja -t query hst | sed '/outputs:/q' | grep -oE '[^ ]+\.(o|a|so[.0-9]*)$' |
  grep -vE "$shared_only_pattern" | sed -E 's/\.so[.0-9]*$/.a/')
c++ -static -Wl,--gc-sections -o "$output_directory/hst" \
  -Wl,--start-group "${link_inputs[@]}" "$dependency_archive" -latomic -lelf -lz -lbrotli{enc,dec,common} -Wl,--end-group
echo "built $output_directory/hst" >&2
