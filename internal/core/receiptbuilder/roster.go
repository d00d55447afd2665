package receiptbuilder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// From the first epoch of protocol version 2 on, the base epoch, a receipt proves only rosters and no
// whole configurations. It skips every epoch end that leaves the committee as it is.

// rosterProof leads from the base epoch to the roster of the receipt's certificate.
type rosterProof struct {
	CommitteeChanges []committeeChange `json:"committee_changes,omitempty"`
	// Members and currencies are only ever appended.
	AddedMembers    []string        `json:"added_members,omitempty"`
	AddedCurrencies []addedCurrency `json:"added_currencies,omitempty"`
	// NextCommitteeHash is that of the committee after the receipt's checkpoint.
	NextCommitteeHash protocol.Hash `json:"next_committee_hash"`
}

type addedCurrency struct {
	Code     protocol.CurrencyCode `json:"code"`
	Exponent uint8                 `json:"exponent"`
}

// committeeChange is the finalization that ended a committee, with the difference to the next committee.
type committeeChange struct {
	Certificate     []byte                 `json:"certificate"`
	NamesHash       protocol.Hash          `json:"names_hash"`
	ProtocolVersion uint32                 `json:"protocol_version,omitempty"`
	RemovedSigners  []protocol.MemberIndex `json:"removed_signers,omitempty"`
	NewKeys         []signerKey            `json:"new_keys,omitempty"`
}

type signerKey struct {
	Signer protocol.MemberIndex `json:"signer"`
	Key    protocol.PublicKey   `json:"key"`
}

// link is a finalization in a receipt, with the committee that signed it.
type link struct {
	*protocol.Certificate
	committee protocol.Committee
	// The other inputs of the checkpoint's roster hash.
	namesHash, nextCommitteeHash protocol.Hash
}

// chain is the path of certificates from genesis to a receipt's checkpoint.
type chain struct {
	// links has the end of each epoch before base, then that of each later committee, then the receipt's certificate.
	links []link
	// base is the first epoch of protocol version 2, or the certificate's if that is earlier.
	base *protocol.Epoch
	// names has the version, the member names and the currency exponents of the certificate's epoch.
	names *protocol.Configuration
}

func (c *chain) getLast() link { return c.links[len(c.links)-1] }

// findProtocolVersion returns the version that executed the entry at position. A new version starts a new committee.
func (c *chain) findProtocolVersion(position uint64) uint32 {
	index := slices.IndexFunc(c.links, func(candidate link) bool { return position < candidate.Checkpoint.LedgerSize })
	return c.links[index].committee.ProtocolVersion
}

// buildChain selects the certificates of evidence that a receipt needs.
func buildChain(network *protocol.Network, evidence Evidence) (*chain, error) {
	lastNumber := evidence.Certificate.View.Epoch
	if len(evidence.Transitions) < int(lastNumber) {
		return nil, fmt.Errorf("transition count is %d, expected at least %d", len(evidence.Transitions), lastNumber)
	}
	result := &chain{}
	for number, certificate := range append(slices.Clip(evidence.Transitions[:lastNumber]), evidence.Certificate) {
		epoch, err := network.GetEpoch(uint32(number))
		next := epoch
		if err == nil && epoch.IsVersion2() && certificate.Checkpoint.EndsEpoch() {
			next, err = network.GetEpoch(epoch.Number + 1)
		}
		if err != nil {
			return nil, err
		}
		if result.base == nil || !result.base.IsVersion2() {
			result.base = epoch
		}
		if !epoch.IsVersion2() || epoch.Number == lastNumber || next.CommitteeHash != epoch.CommitteeHash {
			result.links = append(result.links, link{certificate, epoch.Committee, epoch.NamesHash, next.CommitteeHash})
		}
		result.names = epoch.Configuration
	}
	return result, nil
}

// buildRosterProof returns nil for a certificate of protocol version 1.
func (c *chain) buildRosterProof() *rosterProof {
	if !c.base.IsVersion2() {
		return nil
	}
	roster := &rosterProof{NextCommitteeHash: c.getLast().nextCommitteeHash}
	for index := int(c.base.Number); index < len(c.links)-1; index++ {
		roster.CommitteeChanges = append(roster.CommitteeChanges, c.links[index].describeChange(c.links[index+1].committee))
	}
	for _, member := range c.names.Members[len(c.base.Members):] {
		roster.AddedMembers = append(roster.AddedMembers, member.Name)
	}
	for _, currency := range c.names.Currencies[len(c.base.Currencies):] {
		roster.AddedCurrencies = append(roster.AddedCurrencies, addedCurrency{currency.Code, currency.Exponent})
	}
	return roster
}

func (l link) describeChange(next protocol.Committee) committeeChange {
	change := committeeChange{Certificate: encodeQuorum(l.committee, l.Certificate), NamesHash: l.namesHash}
	if next.ProtocolVersion != l.committee.ProtocolVersion {
		change.ProtocolVersion = next.ProtocolVersion
	}
	for _, signer := range slices.Sorted(maps.Keys(l.committee.Keys)) {
		if _, isSigner := next.Keys[signer]; !isSigner {
			change.RemovedSigners = append(change.RemovedSigners, signer)
		}
	}
	for _, signer := range slices.Sorted(maps.Keys(next.Keys)) {
		if key := next.Keys[signer]; key != l.committee.Keys[signer] {
			change.NewKeys = append(change.NewKeys, signerKey{signer, key})
		}
	}
	return change
}

func (c *committeeChange) applyTo(ended protocol.Committee) protocol.Committee {
	next := protocol.Committee{ProtocolVersion: cmp.Or(c.ProtocolVersion, ended.ProtocolVersion), Keys: maps.Clone(ended.Keys)}
	for _, signer := range c.RemovedSigners {
		delete(next.Keys, signer)
	}
	for _, added := range c.NewKeys {
		next.Keys[added.Signer] = added.Key
	}
	return next
}

// verifyRosters extends c, which ends with the start of its base epoch, to the certificate of claimed.
func (c *chain) verifyRosters(network *protocol.Network, claimed *proof) error {
	roster, committee := claimed.Roster, c.base.Committee
	if roster == nil {
		return errors.New("field .proof.roster is missing")
	}
	for index, change := range roster.CommitteeChanges {
		next := change.applyTo(committee)
		if err := c.appendLink(network, change.Certificate, link{nil, committee, change.NamesHash, next.ComputeHash()}); err != nil {
			return fmt.Errorf("proof.roster.committee_changes[%d]: %w", index, err)
		}
		if c.getLast().nextCommitteeHash == committee.ComputeHash() || !c.getLast().Checkpoint.EndsEpoch() {
			return fmt.Errorf("proof.roster.committee_changes[%d] does not end a committee", index)
		}
		committee = next
	}
	c.names = &protocol.Configuration{ProtocolVersion: committee.ProtocolVersion, Members: slices.Clip(c.base.Members), Currencies: slices.Clip(c.base.Currencies)}
	for _, name := range roster.AddedMembers {
		c.names.Members = append(c.names.Members, &protocol.Member{Name: name})
	}
	for _, currency := range roster.AddedCurrencies {
		c.names.Currencies = append(c.names.Currencies, protocol.Currency{Code: currency.Code, Exponent: currency.Exponent})
	}
	if err := c.appendLink(network, claimed.Certificate, link{nil, committee, c.names.ComputeNamesHash(), roster.NextCommitteeHash}); err != nil {
		return fmt.Errorf("proof.certificate: %w", err)
	}
	return nil
}

// appendLink completes added with the certificate in encoded, if its committee finalized its roster in a later
// epoch than the last link's. A checkpoint names its committee, so votes of one never count for another.
func (c *chain) appendLink(network *protocol.Network, encoded []byte, added link) (err error) {
	if added.Certificate, err = codec.Decode(encoded, protocol.ReadCertificate); err != nil {
		return err
	}
	if added.Kind != protocol.VoteFinalize || (len(c.links) > 0 && added.View.Epoch <= c.getLast().View.Epoch) {
		return fmt.Errorf("found a %s certificate of epoch %d, expected a finalize certificate of a later epoch than the previous certificate", added.Kind, added.View.Epoch)
	}
	if version := added.committee.ProtocolVersion; version > protocol.LatestVersion {
		return fmt.Errorf("the protocol version is %d, expected at most %d: upgrade the verifier", version, protocol.LatestVersion)
	}
	if actual, expected := protocol.HashRoster(added.namesHash, added.committee.ComputeHash(), added.nextCommitteeHash), added.Checkpoint.RosterHash; actual != expected {
		return fmt.Errorf("the roster has hash %s, but the certificate names %s", actual, expected)
	}
	c.links = append(c.links, added)
	return added.committee.VerifyCertificate(network, added.Certificate)
}

// getLogFormat returns the format of the log up to the receipt's checkpoint.
func (c *chain) getLogFormat() protocol.LogFormat {
	switch {
	case !c.base.IsVersion2():
		return protocol.LogFormat{UntimedEntryCount: c.getLast().Checkpoint.LedgerSize}
	case c.base.Number > 0:
		return protocol.LogFormat{UntimedEntryCount: c.links[c.base.Number-1].Checkpoint.LedgerSize}
	}
	return protocol.LogFormat{}
}
