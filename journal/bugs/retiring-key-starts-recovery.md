# Bug: retiring-key-starts-recovery

**Found by** the simulator, with seed 1051090.

**Symptom.** Two of four signers were `recovering` for good after a key rotation.

**Cause.** A vote forged with a signer's old key reached it before it had executed the key's retirement. It took that as proof of a lost vote, and stayed in recovery after it knew better.

**Fix.** The vote log records that revealed votes started a recovery, with their latest epoch. Once that epoch's key is retired, the log is trusted again and the restart query repeats. The signer is then in the state that it would have had if the vote had arrived later. A missing log, or a revealed vote of the new key, keeps the recovery.

**Cost.** A new record type, which exists only from the start of such a recovery to the next compaction after it. A recovery that release 0.2.0 started has no such record, and ends as before.

**Tests.** `TestRecoveryEndsOnceTheKeyOfItsProofIsRetired`.
