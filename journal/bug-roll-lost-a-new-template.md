# A roll lost a new template, and ended as done

An independent check of rolls found it at f4877fe.

**How it showed.** `roll-loses-a-new-template-and-ends-done`: a template was imported on a host while its hook ran, and the hook reinstalled that host.

**Cause.** A roll notes a host's templates as its drain ends, and the host went on taking new ones.

**Fix.** Every new copy must be recorded by `Registry::hold_template`, whose write is now conditional on no roll holding the host. A cordon alone does not refuse templates.

**Cost.** A hook cannot give its own host a template that the registry does not record there. Each new copy costs one more read.

**Test.** `test_a_host_takes_no_new_template_while_its_hook_runs`.
