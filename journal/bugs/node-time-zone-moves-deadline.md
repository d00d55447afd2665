# The node's time zone moved a deadline

Found by an independent tester (a model), testing the node's surroundings. The reproducer is `node-time-zone-moves-deadline`.

**Symptom.** The command refused a message as late, and the node paid it.

**Cause.** A time without an offset was read in the zone of the process.

**Fix.** It has the numeric offset of `CreDtTm`. `Z` does not count, since systems everywhere write it. Without one, the command keeps its machine's zone, and a node refuses a time and reads a date as UTC.

**Cost.** Over HTTP, such a time needs an offset on it or on `CreDtTm`.

**Tests.** `TestNodeDoesNotGuessTheTimeZoneOfADeadline`.
