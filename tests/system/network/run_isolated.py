"""Runs this directory's tests with a private network and hosts file, so that no lookup reaches DNS."""

import os
import pathlib
import subprocess
import sys
import tempfile

_UNSHARE = ["unshare", "--map-root-user", "--mount", "--net"]
_SETUP = """
mount --bind "$HST_TEST_HOSTS_FILE" /etc/hosts
mount --bind "$HST_TEST_HOSTS_FILE.nsswitch" /etc/nsswitch.conf
ip link set lo up
exec "$@"
"""


def main() -> int:
    if subprocess.call([*_UNSHARE, "true"]) != 0:
        sys.exit("namespaces are unavailable")
    with tempfile.TemporaryDirectory() as directory:
        hosts_file = pathlib.Path(directory, "hosts")
        hosts_file.touch()
        hosts_file.with_suffix(".nsswitch").write_text("hosts: files\n")
        tests = [sys.executable, "-m", "unittest", "discover", "-v", "-s", os.path.dirname(__file__)]
        variables = {
            "HST_TEST_HOSTS_FILE": str(hosts_file),
            "RESOLV_MULTI": "on",
            "PATH": os.environ["PATH"] + ":/usr/sbin",
        }
        return subprocess.call(
            [*_UNSHARE, "sh", "-ec", _SETUP, "sh", *tests, *sys.argv[1:]], env=os.environ | variables
        )


if __name__ == "__main__":
    sys.exit(main())
