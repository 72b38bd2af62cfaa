# Some durability paths have no test, and some tests are conditional

Status: open

Found by a review of the tests and the journal (a model).

Nothing was changed here.

- The search for lost pieces after a real power loss has not run since hosts have index files. Torn blocks and volatile write caches are not modelled.
- Direct I/O was tested only on ext4, and host keepalive not under packet loss.
- `RollingRestartIT` cannot show a missing feature-level check. The host upgrade ran once, with 1.2 GB. The systemd units have never run.
- Two tests of `OperatorIT` need Chromium, three of the host need ext4 or xfs, or `RWF_NOWAIT`, and `BackupLockFileTest` needs root. Each is skipped elsewhere. `scripts/test` skips the real clients without `micromamba`.
