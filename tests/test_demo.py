"""The demo checks its own answer, and that the query had to recover."""

import subprocess

from harness import paths


def test_the_demo_is_right_and_leaves_nothing_behind(tmp_path):
    done = subprocess.run([paths.BINARY, "demo"], env={"TMPDIR": tmp_path}, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "The answer is right" in done.stdout
    assert list(tmp_path.iterdir()) == []


def test_a_demo_that_is_terminated_leaves_nothing_behind(tmp_path):
    with subprocess.Popen([paths.BINARY, "demo"], env={"TMPDIR": tmp_path}, stdout=subprocess.PIPE, text=True) as demo:
        assert any(line.startswith("Which shipments") for line in demo.stdout)
        demo.terminate()
        demo.communicate(timeout=300)
    assert list(tmp_path.iterdir()) == []
