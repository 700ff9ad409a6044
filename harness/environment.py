"""The variables that tests run with, so that nothing in a contributor's shell decides a test.

python -m harness.environment COMMAND runs a command with them.
"""

import os
import re
import sys

from .services.s3 import s3_env

KEPT = re.compile(
    "|".join(
        [
            # Where programs and files are.
            r"PATH|HOME|TMPDIR|JAVA_HOME|PYENV_ROOT",
            # What builds and downloads need. None of it is read by a node.
            r"CARGO\w*|RUSTUP_\w+|RUSTC\w*|RUSTFLAGS|PIP_\w+|GOPROXY|SSL_CERT_\w+|NODE_EXTRA_CA_CERTS",
            # The tests' own settings.
            r"(HARNESS|PYTEST|RANDOM|REUSE|SHARED_FILES)_\w+",
        ]
    )
)


def isolate() -> None:
    """Replaces this process's variables."""
    for name in [name for name in os.environ if not KEPT.fullmatch(name)]:
        del os.environ[name]
    # Without made-up keys, a node that is given no service would ask the cloud's metadata service for some.
    os.environ.update(s3_env("http://127.0.0.1:9"), LANG="C.UTF-8")


if __name__ == "__main__":
    isolate()
    os.execvp(sys.argv[1], sys.argv[1:])
