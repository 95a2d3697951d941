"""The commands in the project's documents and in its help."""

import re
import shlex

from .cli import ROOT, Cli


def commands_by_heading(document):
    """The text of a document's `sh` blocks, joined for each heading that has any."""
    commands, heading = {}, None
    pieces = r"^```(\w*)\n(.*?)^```|^#+ ([^\n]*)"
    for language, block, title in re.findall(pieces, (ROOT / document).read_text(), re.S | re.M):
        heading = title or heading
        if language == "sh":
            commands[heading] = commands.get(heading, "") + block
    return commands


def anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def dead_links(documents):
    """The relative links in these files that lead to no file, or to no heading of it."""
    dead = []
    for path in documents:
        for link in re.findall(r"\]\(([^):]+)\)", path.read_text()):
            file, _, anchor = link.partition("#")
            target = path.parent / (file or path.name)
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{path.name}: {link}")
    return dead


def completions(line):
    return Cli(CARAVAN_HOME="/nonexistent")("complete", line)


def command_tree(command="caravan"):
    """Such as `caravan`, `caravan vm` and `caravan vm list`."""
    yield command
    for word in subcommands(command):
        yield from command_tree(f"{command} {word}")


def subcommands(command):
    help = Cli()(*command.split()[1:], "--help")["help"]
    return re.findall(r"^  (\S+)", help.partition("\nSubcommands:\n")[2].split("\n\n")[0], re.M)


def assert_understood(line):
    """Fails if a `caravan` command line names a command or a flag that there is not."""
    words = shlex.split(line.partition(" | ")[0])
    command, *rest = words[words.index("caravan") :]
    while rest and not rest[0].startswith("-") and (known := subcommands(command)):
        assert rest[0] in known, line
        command += " " + rest.pop(0)
    assert {word for word in rest if word.startswith("--")} <= {*completions(f"{command} --")}, line
