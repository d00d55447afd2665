# The roofline of the data path, and nine prototypes

**Status:** An experiment on release 0.3.0, partly adopted. Steps 1, 2, 6, 7 and 8 became [fixed-base key agreement](own-transfer-cost.md), [subscribers](../decisions/network/subscribers.md), [faster look-ups](../decisions/storage/old-ids.md) and [the governed capacity](../decisions/consensus/governed-capacity.md), and step 4 [detached memos](../decisions/ledger/detached-memos.md). [Protobuf](../decisions/api/protobuf.md) was chosen over gRPC. A leaf per batch and fixed records were rejected, since they would break every signing client for 6%. The estimates for steps 3 and 5 [did not hold](own-transfer-cost.md#profile).

Commit 4099572, on six shared Xeon cores, with ledgers in memory. Figures are measured unless marked. Other load made some microbenchmarks twice as slow; the quieter run is given.

**Nine prototypes together gain 1.6 times for the largest member, 1.9 for a non-party and 2.2 for a plain member. That misses 3.**
Reaching 3 to 4 (estimated) requires the batch, instead of the operation, as the unit of every stage.

**The +32% is verifiable memos:** two X25519 ladders, up to 500 times per second and node. Ten nodes cost 28.4 µs on 42e0c8e, 42.5 now, and 28.3 with `--protocol-version 2`. A sender's profile shows 10.9 µs at 8,000/s. `fixed-base` recovers only part there: 0.88, in two pairs.

## Stages

µs per network transfer at 25,000/s. Bounds derive from microbenchmarks, with 64-byte records and separate memos.

|Stage|Measured|Bound|Change|
|---|---|---|---|
|Execution|1.25|0.08|Account indexes, no `Operation`|
|TLS, sockets|1.20|0.15|No memos|
|Decoding, hashing|0.90|0.06|Fixed layout|
|Commit, ID index|0.74|0.05|Apply by index; append|
|Shards|0.74|0.03|Hash once|
|Merkle log|0.42|0.02|Leaf per batch|
|Block log|0.41|0.03|No memos|
|Signatures, runtime, remainder|1.37|||
|**Non-party**|**7.0**|**0.4**||
|JSON, HTTP, events|4.6|0.3|Binary stream|
|Key agreement|3.4|1.0|Fixed-base tables|
|Outbox, router|2.6|0.2|Record per batch|
|Memos|2.0|0.6|Open once|
|Member history|1.1|0.1|Store offsets|
|**Largest member, in total**|**21.2**|**2.6**||

The largest member sends and receives a fifth, and produces. An ideal pipeline of IDs, execution, hashing and log takes 0.18 to 0.32 µs, without networking.

- **A non-party** hashes each byte twice, decrypts it 1.5 times, encrypts it 1.3 times, copies it six times and stores it once. Per transfer: 0.3 allocations (2.1 KB), 0.04 reads and writes, 0.05 context switches, no maps, about 18 random accesses. Copies and accesses are from the code; cache counters were unavailable.
- **An own transfer**, with a credit and two events, costs 236 µs and 152 allocations singly, 142 and 84 through the Go client (both 1,600/s), and 78 and 74 in bulk (5,000/s). It is hashed six times and stored three times. Maps take 3.7 µs. Each request passes four HTTP/2 goroutines.
- **A plain member**, with the batch size of 400 members at 8,000/s, costs 13.1 µs; 4.0 are signatures. Large certificates are additional.

With 100 signers at **half** the round rate, per second:

|Role|CPU ms (signatures)|Messages in/out|Reads, writes|Context switches|
|---|---|---|---|---|
|Plain|28 (11)|60/11|310|750|
|Signer|41 (12)|240/310|800|1,080|

Each certificate arrives about five times. At 28,000/s the largest member needs about 0.9 cores with the test network (estimated), which probably explains the saturation.

## Ceilings

|Serial resource|µs|Ceiling per second|
|---|---|---|
|Core|2.0; prototypes 1.2|500,000; 820,000|
|Commit, largest member|1.55|650,000|
|Outbox mutex|8 per own transfer|120,000 own|
|Router|2.7 per own transfer|370,000 own|
|Event stream|5.6 per event|180,000 per goroutine, of two|

|Constant|Cap, calculated|
|---|---|
|Quota weight 10; `bench` overrides it|2,000/s per member; peak 10,000/s|
|`maxWaitingRequestCount`|16,000 requests|
|`peakLoadFactor`|Assumes 45,000/s|
|Blocks of 2; 8; 16 MiB (`MaxBodySizeBytes`)|42,000; 168,000; 335,000/s|
|20,000 operations per block|200,000/s|
|`stepLimit`|300,000/s at stride 1|
|`executionWindow`, block cache|200,000 unfinalized|
|`maxUncommittedBytes`, link queue|67,000 each|
|Outbox|250,000 pending|

**Short benchmarks hide the duplicate window.** A day at 100,000/s needs 13 GB of filters, against 768 MiB, and 86 probes per ID: about 15 µs on the core goroutine (extrapolated).
500,000/s with memos needs 3 Gbit/s and 25 TB daily per node.

## Prototypes, each alone

CPU ratios to the unchanged binary, over at least three alternating or side-by-side runs. Noise is about 4%.

|Prototype|Node|Ratio|Version 4|
|---|---|---|---|
|Memo commitment only; emulated, **without delivery**|Non-party|0.67|Yes|
|`skip-signatures` of batches|Plain|0.69|No|
|`binary` requests, results, events|Largest|0.87|No|
|`fixed-base`: identical envelopes, 118 to 34 µs|Largest|0.92|No|
|`hash-once`|Non-party|0.93|No|
|`batch-leaf`; breaks receipts|Non-party|0.94|Yes|
|`flat-accounts`|Non-party|0.95|No|
|`batch-monitor`; samples timelines|Largest|0.97|No|
|`pair-cipher`; no receipts|Largest|1.00|Yes|
|Together|Largest; non-party; plain|0.63; 0.53; 0.46||

Without `batch-leaf` and the emulation, one `wan` run passed the history checker.
Four nodes sharing the six cores with the driver finalized 42,000 to 50,000/s of 50,000 offered unchanged, and 66,000 to 90,000/s of 100,000 with the prototypes and a tripled `peakLoadFactor`. Only one of four prototype runs refused nothing, so **100,000/s on two cores is not demonstrated**.

## Ranked plan

1. **Use `fixed-base`** (0.92, measured). Sharing a key agreement instead would let one receipt open other memos.
2. **Plain members skip batch signatures** (0.69, measured). They must verify batches that name them, and unfinalized blocks before taking a role. Safety holds with a Byzantine third. A forging quorum is noticed only by sampling, and one producer can falsify others' tentative results.
3. **Make the batch the unit of the own path.** Seal, encode and hash once, into the final batch. Keep one outbox record, timeline and signal per batch; the history stores offsets. Estimated: 78 to 18 µs per own transfer (prototypes: 43), and 2 under the mutex.
4. **Separate memos** (version 4; at best 0.67, measured). Only parties, producers and signers receive them, and signers vote only while holding them. Recovery then depends on signers and counterparties; parties need a delivery protocol.
5. **Fixed records, account indexes and one leaf per batch** (version 4). Execute from the block's bytes, with rules checked per batch. Hash and look up IDs in parallel before the core. Estimated: non-party 3.8 to 1.8 µs; core 0.5. Receipts disclose neighboring records, so limit leaves to 32.
6. **Bound ID look-ups**, which any sustained rate needs. Partition runs by hash, for one probe. Record each run's highest UUIDv7 time per member, so ordered IDs need no filter. Random UETRs still need 12 bits each. Not built.
7. **Derive the caps from one governed capacity**, including admission. No CPU gain.
8. **Send plain members one copy of each finalization, and notarizations on demand.** Estimated: 2 µs at 8,000/s, with unchanged trust in finality. Verifying every nth finalization adds up to n-1 rounds of latency.

Estimated result: largest member 5.5 µs (3.9 times), non-party 1.8 (3.9), median of 400 members 2.7 times. Signers keep about 2 µs for memos, so they gain only 2 to 3 times. 500,000/s then takes the largest member three to four cores.

For step 3, server µs per transfer without TLS, by batch size:

|Protocol|1|50|1,000|
|---|---|---|---|
|HTTP/2, JSON|47|4.8|3.1|
|Connect, protobuf|61|2.4|1.1|
|HTTP/2, vtprotobuf|41|1.4|0.53|
|gRPC stream, vtprotobuf|16|0.92|0.58|
|HTTP/2, fixed layout|42|1.3|0.35|
|TCP, fixed layout|7.5|0.31|0.14|

Choose the gRPC stream: in batches it is within 0.6 µs of the best, and clients can be generated.

## What failed

- **Aggregation.** 67 votes take 1.85 ms today, 1.8 half-aggregated and 1.9 with BLS without cgo. Both need new cryptographic code; BLS also needs possession proofs and 0.1 ms per relayed vote. It wins at 267 votes (Ed25519: 5.3 ms).
- **Replacing one structure.** `flat-accounts` saves 0.2 µs of 1.25. `pair-cipher` saves 0.7 by profile, and nothing measurable overall.
- **`skip-notarizations`** is unmeasured: both runs of 108 nodes lacked CPU.
- No node ran on eight cores; ceilings come from profiles.

## Features

Seconds, once each, on four nodes with disks. The ledgers hold both files. Bounds are estimates.

|Feature|100 rows|100,000 rows|Bound|
|---|---|---|---|
|CSV; rerun|0.50; 0.03|8.2; **8.8**|2; 0.5|
|pacs.008; rerun|0.35; 0.04|**18.8; 18.6**|3; 1|
|CSV statement: plain; ISO memos|0.02|1.1; **6.6**|0.2; 0.5|
|camt.053|0.03|**5.2**|0.7|
|Event replay|0.02|3.1|0.4|
|Listing, up to 10,000|0.02|0.16|0.05|
|Search, receipt, verification|0.02|0.02|0.02|
|Export, audit, backup, restore, each|0.03|0.4|0.2|
|Restart|0.68|2.4|0.5|

Joining by replay took 2.4 s for 200,000 entries and 14.2 s for 2.2 million, against 4.4 for the core goroutine. A snapshot join with a million accounts took 3.9 s.

The worst gaps:

- Reruns look up rows singly: 161 to 222 µs of node CPU each, more than paying.
- ISO memos, which `bench` never sends: a pacs.008 row costs 126 µs in the client (811 MiB in total) and 96 in the node, against 31 and 43 for CSV.
- The peak rate alone imposes about 6 s per file.

## Commands

Apply [the patch](data-path-prototypes.patch) to that commit, and build `lindqvist-lab` before (`$OLD`) and after (`$NEW`). The prototypes are not production code.

```sh
cd internal/lab/datapath
for mode in party plain executor committee; do bash compare.sh $OLD $NEW out $mode; done
VARIANTS="unchanged:10 batch-monitor:10 fixed-base,pair-cipher,binary,batch-monitor,flat-accounts,batch-leaf:10" bash compare.sh $OLD $NEW out party
python3 measure.py $OLD out --nodes 10 --duration 25s --accounts 100000 --protocol-version 2
LAB_PARTY_COUNT=5 PROFILED_NODES=0 python3 measure.py $NEW out --network lan --nodes 6 --signers 4 --producers 4 --submit single --duration 20s --accounts 1000000
python3 stages.py out/0.perf 53.6
$OLD bench --network lan --nodes 5 --signers 4 --producers 4 --submit bulk --duration 65s --accounts 1000000 --merge-depth 20s --max-replay-entries 1000 --faults wipe.json
python3 features.py $BINARY_DIRECTORY work
cd roofline; go generate
go test -bench . -skip Protocol -benchtime 400x -cpu 1
go test -bench Protocol -benchtime 1x -cpu 4
```
