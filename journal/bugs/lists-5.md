# lists-5: after a restore, an import ended the leases of an earlier import

**Found by** a tester, as lists-5.

**Showed.** A file was imported again, and refused as too old, or imported for a second network. All the leases and routes that it had given before ended. It came with the fix of [backup-2](backup-2.md).

**Cause.** The import's source was asked to list, and the importer ended that listing whatever it had sent.

**Fix.** An import's source is named after its events, and never takes one back, so nothing of it is stale. The cluster asks it for no listing, and the importer sends none.

**Rejected.** Putting the network in the source's name. An interrupted import would leave its hold across the upgrade, and an older importer would still end the leases.

**Cost.** A lease source named `import-` and twelve hex digits is taken for an import's.

**Test.** `TestAnImportEndsNothingAfterARestore` in `internal/leases/control`.
