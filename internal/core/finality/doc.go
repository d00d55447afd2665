// Package finality makes a prefix of the GHOSTDAG order irreversible. It runs the vote rules of package
// slotvote, which have no leader: each signer takes its candidate from its own selected chain.
//
// A Machine is deterministic and single-threaded. Its caller repeats this cycle:
//
//  1. HandleMessage, AddCertificate or StartEpoch for each event.
//  2. Advance, after the events and whenever GetDeadline passes.
//  3. TakeOutput, and perform its effects. The signer's own votes are addressed to itself too.
//
// Safety rests on castVote, slotvote.History, SlotChain, the vote log and the restart rules, which
// spec/slot_votes.pml models. Time and PeerView only decide when a permitted vote is cast.
package finality
