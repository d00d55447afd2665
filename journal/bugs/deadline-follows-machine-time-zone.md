# A deadline followed the time zone of the command's machine

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A pacs.008 with an `XpryDtTm` without an offset was refused in UTC, and paid after its deadline with `TZ=America/Bogota`.

**Cause.** The command read such times in `time.Local`, while the node refused them.

**Fix.** The command reads a message as the node does, unless `--time-zone` names the zone.

**Cost.** Jobs that relied on the machine's zone pass `--time-zone Local`. The executable embeds the time zone database.

**Test.** `TestTimeWithoutAUTCOffsetNeedsATimeZone`.
