# Known defects, and what was left alone

## Templates, and copies without an agent

- With `--commit each`, the template frames that arrived are indexed only when the whole migration has ended. A VM that has committed, and moves on before that, takes them along as plain shared frames.
- If two groups bring the same page of a template to a host at the same time, only one of the two frames is indexed.
- While a host has no agent, the frames of copies that have ended stay in its arena if any VM is left there, or if the arena is in a file. P5 says so.
