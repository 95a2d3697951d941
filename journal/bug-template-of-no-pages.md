# A template of no pages kept an agent from starting

An independent check of 411e67d reported it.

Case: `security:forged_template_keeps_every_agent_from_starting`.

**How it showed.** A host recorded its template as having no pages. An operator copied it to another host, and every later agent of that host died as it started.

**The cause.** The record passed validation. The index of templates in the arena took a count of 0 pages for its own end, so the next agent did not know the templates after it, and found frames that belonged to them.

**The fix.** Such a record is damaged. The index now ends at the first slot without a name, so a host that already has such a template starts again.

**The tests** are `test_a_template_of_no_pages_is_not_copied` in `test_hostile_input.py`, and `TemplateIndex.ATemplateOfNoPagesDoesNotHideThoseAfterIt`.
A search for other well-formed records that end an agent found none. `test_no_shape_of_a_migrations_record_keeps_an_agent_from_starting` keeps the shapes that were tried.

**What it cost.** Nothing. The layout of the index is the same.

An independent check restarted an agent after forging its template's digest, and after filling the records of its VM, its template and its ports with rubbish. It started each time, and its VM ran on.
