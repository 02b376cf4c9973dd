#!/usr/bin/env bash
# Usage: isolate_network.sh COMMAND...
# Runs COMMAND in a new network namespace if the system permits one, so that concurrent tests share no port.
set -euo pipefail

unshare --net ip link set lo up 2>/dev/null || exec "$@"
exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
