"""A file that a command has reported as written outlives a power cut."""

import re

from harness import Cli


def test_each_new_name_of_a_file_is_synced_in_its_folder(tmp_path):
    certs, trace = tmp_path.resolve() / "certs", tmp_path / "trace"
    Cli(prefix=("strace", "-y", "-e", "trace=fsync,/^rename", "-o", trace))("certs", "init", certs)
    renames = re.findall(r'^rename.*"(.*)/[^/]*".*\n(.*)', trace.read_text(), re.MULTILINE)
    assert len(renames) >= 3
    for folder, next_call in renames:
        assert next_call.startswith("fsync(") and f"<{folder}>" in next_call
