package testtier

import (
	"flag"
	"strconv"
)

// waitingTestCount is how many tests that mostly wait run at once. Together they need one or two cores.
const waitingTestCount = 8

// OverlapWaitingTests replaces the default of -test.parallel, which is the core count, for a package whose
// parallel tests mostly wait for timers. Call it in TestMain, before m.Run.
func OverlapWaitingTests() {
	if err := flag.Set("test.parallel", strconv.Itoa(waitingTestCount)); err != nil {
		panic(err)
	}
}
