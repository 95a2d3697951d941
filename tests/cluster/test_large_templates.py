"""A template that is large enough to be hashed, filled and written while it is still coming."""

import hashlib
import random

from harness import MIB, PAGE
from test_templates import assert_gives_image, file_of, files_of, reboot

CHECKSUM = slice(PAGE - 8, PAGE)


def test_it_keeps_its_bytes_and_its_sha256_and_leaves_no_draft(cluster, tmp_path):
    chance = random.Random(1)
    parts = (chance.randbytes(chance.randrange(1, 99) * PAGE) + bytes(PAGE) for _ in range(250))
    contents = b"".join(parts)
    assert len(contents) > 40 * MIB
    image, other = tmp_path / "image", tmp_path / "other"
    image.write_bytes(contents)
    other.write_bytes(contents[:-1] + b"x")
    a, b = cluster.add_hosts("a", "b")

    cluster.cli("template", "create", "web", "--host", "a", "--from", image)
    refused = cluster.cli.run(
        "template", "create", "web", "--host", "b", "--from", other, expect=None
    )
    assert refused.returncode != 0
    assert files_of(b) == []

    cluster.cli("template", "copy", "web", "--to", "b")
    for host in (a, b):
        assert [file.name for file in files_of(host)] == [
            f"web@{hashlib.sha256(contents).hexdigest()}"
        ]
        stored = file_of(host).read_bytes()
        assert stored[PAGE:] == contents
        assert any(stored[CHECKSUM])

    # Release 0.1.0 wrote no checksum, and a wrong one condemns no file whose digest is right.
    for checksum in (bytes(8), b"12345678"):
        with file_of(b).open("r+b") as file:
            file.seek(CHECKSUM.start)
            file.write(checksum)
        cluster.cli("template", "delete", "web", "--host", "a")
        cluster.cli("template", "copy", "web", "--to", "a")
    reboot(b)
    assert_gives_image(cluster, image, "b")
