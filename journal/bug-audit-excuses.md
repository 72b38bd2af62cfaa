# The client audit allows any error in three phases

Status: open

Found by a review of the tests and the journal (a model).

Any request may fail throughout `pause_roles`, `kill_all_processes` and `replace_metadata_disks`, although only one step of each stops all hosts, all processes or a metadata majority.

A version that allows errors only from that step until 10 s after it was written, but its one run was cut off in the third phase, before any verdict. It is not included. In that run, `pause_roles` had one error in 2,073 actions, of a copy.

Two documented errors are allowed everywhere: a write that outlasts the 2 s grace period which the audit itself gives to collection, and a copy whose source changed. `promise-audit.md` lists the promises that the audit does not test.
