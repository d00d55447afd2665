# Three wrong reports of `restore`

An independent tester (a model), testing the operator's tools, saw the first two and found the third by reading. They have no reproducer.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a kill during a snapshot's installation, `--fill-gaps` said that the history had no gap, and the next start had one. | It did not install the downloaded snapshot. | It does, as a start would. | `TestBackupFillsTheGapOfASnapshotThatIsNotInstalledYet` |
| An unauthenticated restore listed a finished operation as pending. | The ledger shows the outcome of an ID's last attempt only, and an earlier one stayed in the list. | A resolved attempt removes the earlier ones. | `TestAttemptWhoseExtensionWasRejectedIsNotListedAsUnresolved` |
| A full disk during the verification advised another backup. | Every error had that text. | A disk error names the disk. | `TestFullDiskIsNotReportedAsAFaultOfTheBackup`, which covers only the choice of the text |

The tester's run of the second case was not repeated, so it may have further causes.
