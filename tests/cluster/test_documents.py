"""What the documents say to type works, and what they quote is what the program says.

test_package.py runs the installation in docs/install.md.
"""

import re

import pytest
from harness import BIN, PATH, ROOT, SCENARIOS, Cli, output_of
from harness.documents import assert_understood, commands_by_heading, dead_links

DOCUMENTS = [str(path.relative_to(ROOT)) for path in sorted(ROOT.glob("*.md"))]
DOCUMENTS += [f"docs/{path.name}" for path in sorted(ROOT.glob("docs/*.md"))]


def follow(script, folder):
    """Runs commands in what looks like the source folder, with a local cluster of their own."""
    (folder / "build").mkdir()
    (folder / "build/bin").symlink_to(BIN)
    (folder / "scenarios").symlink_to(SCENARIOS)
    cli = Cli(CARAVAN_HOME=folder / "home", PATH=PATH)
    try:
        return output_of("bash", "-exo", "pipefail", "-c", script, env=cli.environment, cwd=folder)
    finally:
        cli("down")


def test_the_readmes_drain(tmp_path):
    assert "Committed: 40 VMs" in follow(
        "".join(commands_by_heading("README.md").values()), tmp_path
    )


def test_the_guides_drains(tmp_path):
    output = follow("".join(commands_by_heading("docs/drain.md").values()), tmp_path)
    assert "It fits" in output and "cancelled by" in output
    assert output.count("Committed: 40 VMs") == 2


def test_the_fleet_guides_drains_and_roll(tmp_path):
    guide = commands_by_heading("docs/fleet.md")
    fleet = """
        caravan up --memory 256MiB
        caravan scenario apply scenarios/lumenfield.toml --source h1 --destination h2 --scale 1/1024
        PATH=$PWD:$PATH
    """
    ssh = tmp_path / "ssh"  # Local hosts have no login, so this notes whom the roll's hook calls.
    ssh.write_text('#!/bin/sh\necho "$@" >>serviced\n')
    ssh.chmod(0o755)
    output = follow(fleet + "caravan host uncordon h1\n".join(guide.values()), tmp_path)
    assert "Committed: 40 VMs" in output
    serviced = sorted((tmp_path / "serviced").read_text().splitlines())
    assert serviced == [f"{host} ./patch" for host in ("h1", "h2", "h3")]


@pytest.mark.parametrize("document", DOCUMENTS)
def test_the_commands_that_a_document_mentions_exist(document):
    for line in set(re.findall(r"`(caravan [^`]*)`", (ROOT / document).read_text())):
        assert_understood(line)


def test_every_link_into_the_guides_leads_somewhere():
    documents = [*ROOT.glob("*.md"), ROOT / "tests/README.md", *ROOT.glob("journal/*.md")]
    assert [link for link in dead_links(documents) if "docs/" in link] == []
    assert dead_links(ROOT.glob("docs/*.md")) == []


def test_the_guide_quotes_the_programs_own_words():
    sources = (
        path for path in ROOT.glob("src/**/*") if re.search(r"(?<!_test)\.(cc|h)$", path.name)
    )
    words = re.sub(r'"\s+"', "", "".join(path.read_text() for path in sources))
    troubles = (ROOT / "docs/troubleshooting.md").read_text()
    quotes = re.findall(r"`([^`]*)`", "".join(re.findall(r"^\|[^|]*", troubles, re.M)))
    assert len(quotes) > 30
    patterns = {quote: '[^"]*'.join(map(re.escape, quote.split("…"))) for quote in quotes}
    assert [quote for quote, pattern in patterns.items() if not re.search(pattern, words)] == []
