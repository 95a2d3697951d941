# Bugs

Each one that a test or a check found in code that had landed.

## A group that had already outgrown its destination was refused without a word about growth

- **Symptom:** `caravan bench scenarios/outgrowing.toml --scale 1/256` failed its own `expect`.
- **Found by** running every scenario at a small scale (`test_programs.py`).
- **Cause:** splits keep their rate at any scale, so the group passed the cap before the drain began.
  Admission named the growth only when the footprint itself still fitted.
- **Fix:** every refusal for lack of room gives the measured growth, if there is any.
