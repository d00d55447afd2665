# Payment and administration keys in a hardware module

**Status:** In force.

**Problem.** In a trial as a new user, both keys had to be plaintext files, which fails a bank's security review. With `payment_file = ""`, a bank had to reimplement the
encoding, the memo encryption and the ISO mapping. The node must stay free of cgo, so it cannot load a PKCS #11 library.

## The protocol

| Option | Result |
|---|---|
| A protocol and a cgo program of our own | Not built. One more program to audit and to build for two architectures. |
| p11-kit's server, which Debian 12 has | Not built. It needs our own client of its RPC protocol, and the node would hold the PIN and could create and destroy objects. |
| OpenSSH 9.2's agent, of Debian 12 | Tried with an Ed25519 key in SoftHSM 2.6.1: `skipping unsupported key type`. |
| **OpenSSH 10.5's agent, from conda-forge** | Signs with the same key. The client is one call of `golang.org/x/crypto/ssh/agent`, and the node never has the PIN. |

The agent has three costs. It signs one request at a time. It serves only its own user, so the service runs as `lindqvist`. And it never logs in again, so `run-signer` tests it and exits for
systemd to restart it. A restart after a wrong PIN would lock the token within seconds, so a listing without a PIN first tells an unreachable token from a refused login.

A key's file holds its SSH public key and socket. A setting for the socket was the first plan, but `keygen` needs two agents at once, because an agent loads every key of its module.
With the socket in the file, rotated keys, secondary nodes, `--key` and `--new-key` need no new setting.

## Where the node waits

| Option | Result (by reasoning; only the last was built) |
|---|---|
| Block in the router | A hung signer stops resends and client-signed batches, including the action that revokes its key. Full commit queues then stop the node. Expiry requests would block under the outbox's mutex. |
| An asynchronous state in the router | Three call sites, two more in the outbox, and a new state for epoch changes, cutoffs and quotas. A batch would be ready only after its send deadline. |
| **Sign when a batch first leaves** | A batch's digest and size do not depend on its signature, so the deterministic code is unchanged. A failure is a lost message, and an outage a partition, for which resends, expiry and restarts are already tested. |

Only the builder marks a batch as lacking its signature, in a field that decoding never sets. Recognizing it by a zero signature would let a client's bytes ask for one.

The outbox stores operations, not its own signatures, so a restart signs again. Nothing derives from the payment key's private bytes: memos use the identity and memo keys, and
a restore needs only public keys. A backup needs a signature, so it gets 503 in an outage. It omits an unregistered key that the module has destroyed.

Cancellations and fences are accepted in an outage. A refusal would leave a pending payment with no way to stop it before the signer returns.

## Measurements

`lindqvist-lab bench --scenario steady --nodes 5 --signer-delay 10ms`, on `wan`, with a trace in which one member sends 1,600/s for 45 s with memos of 400 bytes. The nodes shared 8 cores with other work, and had
their files in memory. Runs alternated, and nothing was refused. The limits are a median of 0.8 s and a p99 of 1.2 s.

| Payment key | Median, s | p99, s | Omitted batches |
|---|---|---|---|
| In memory | 0.70, 0.62, 0.64, 0.80, 0.62 | 1.04, 0.87, 0.91, 1.45, 0.88 | 1, 0, 0, 1, 0 |
| 10 ms per signature | 0.85, 0.68 | 1.44, 1.12 | 12, 3 |
| The same, with the signing delay added to the router's margin | 0.75, 0.79, 0.70 | 1.09, 1.13, 0.95 | 3, 5, 2 |

The guess that the margin of 25 ms would absorb 10 ms was wrong: a message can have several batches, and the learned margin grows only after a miss. The router now adds a decaying maximum of the wait, up to 300 ms.
On that machine, the whole load of 8,000/s missed the limits with and without the signer (p99 of 7 s or more), so those runs show nothing.

To check every feature, a temporary overlay made each payment key of the API, command, outbox and node tests an external one. All passed.
