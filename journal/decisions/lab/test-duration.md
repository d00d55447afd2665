# The duration of the tests and of CI

**Status:** In force.

**Problem.** CI took 29 minutes on 32 cores, against a limit of 20. `go test ./...` has a limit of five minutes on two cores, and the API's tests alone took 218 s.

Other work shared the machine during every measurement here, with a load average of 15 to 180 on 32 cores. Each figure is one run, and CPU times vary by about 20% with that load.

## Changes

| Cause | Change | Before | After |
|---|---|---|---|
| A node of `apitest` needs dozens of fsyncs to open its stores. | The stores are in memory. | API tests 218 s | 175 s |
| The tests of the API, the client and its commands wait for slots, one after another, and use a quarter of a core. | Eight run at once, whatever the core count. | 175, 30 and 96 s | 34 to 43, 12 to 15 and 20 to 27 s |
| On two cores only two waiting tests overlapped. | The same for compatibility, snapshots and the transport | 33, 45 and 23 s | 9, 31 and 20 s |
| Cleanups retained every closed store and finished ledger. | They drop their references. | 7.2 and 3.5 GB resident | 0.4 and 1.3 GB |
| Two test files made Go compile 28 packages again: a package with internal tests is rebuilt, with all that its external tests import through it. | One moved to `api`, and one became external. | About 70 s of CPU in a cold build | Not measured again |
| Exhaustive sweeps and cost measurements | Eleven tests moved to the full tier, and three property tests run all their seeds only there. | State store 112 s of CPU, simulator 125 s | 52 and 77 s |
| The link check parsed a page for each link to it. | Once per page | 5.2 s | 0.2 s |
| The race detector remaps the shadow memory of each allocation above 64 KiB, which interrupts every core of the process. | `GORACE=clear_shadow_mmap_threshold` | 1.6 s of system time in two tests | 0.6 s |
| The simulator's full tier ran last, and competed with tests that measure time. | It runs from the start, at idle priority. The other CPU-bound packages run under `nice`. | Full stage 630 to 860 s | 199 s, without the simulator |
| One fsync on the saturated disk outlasted the write timeout of 4 s. | CI keeps test files in `/dev/shm`, and repeats four packages on the disk. | A failed run | |

The moved tests no longer run under the race detector, which runs the quick tier. That concerns four tests of the state store and its key index.

## Results

| | Before | After |
|---|---|---|
| CI: quick, race and full stages | 233, 646 and 630 to 860 s | 72, 366 and 199 s |
| CI: the simulator | 625 s, within the full stage | 1,289 s beside the others, before the last correction below |
| `go test ./...` on two shared cores, with a warm build cache | 6:57, measured after the first two changes | 5:13, 5:33 and 5:35, with 500 to 540 s of CPU, of which linking 89 programs takes over 100 s |

**Five minutes on two cores was not reached on the loaded machine, and an idle one was not measured.** With an empty build cache the limit is out of reach: compiling, vetting and linking took 847 s of CPU on the loaded machine, about 270 s of it for the standard library and the dependencies.

## Wrong guesses and failures

- The OpenAPI validation was the first suspect. It is compiled once, and takes about 5% of the API tests' CPU time.
- The simulator was taken to fill every core. It averaged 3.7, because about 25 tests were not parallel themselves, so their parallel subtests ran one group after another. That CI run therefore took 22 minutes, although its other stages ended after 15. All are parallel now.
- A weak pointer released the closed stores, but a store has no permanent goroutine, so an unclosed one could have been collected without `Close`. The cleanup now drops its reference when the store closes.
- Presetting the commands' flags failed, because a command refuses a repeated flag. The tests append only those that a command line lacks.
- Smaller buffers in the state store would save an estimated 2 s of 112, too little for a change of the product.
- Tests with a short real timeout, or that read the process's memory statistics, stay serial. The parallel ones of the API, the commands and the client passed 2, 3 and 8 runs under the race detector on two contended cores.
