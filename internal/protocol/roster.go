package protocol

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Committee is the part of a configuration that verifies a certificate.
type Committee struct {
	ProtocolVersion uint32
	Keys            map[MemberIndex]PublicKey // The consensus key of each signer.
}

// BuildCommittee returns the committee of c.
func (c *Configuration) BuildCommittee() Committee {
	committee := Committee{c.ProtocolVersion, map[MemberIndex]PublicKey{}}
	for index := range c.Members {
		if member := c.Members[index]; member.IsSigner {
			committee.Keys[MemberIndex(index)] = member.Keys.Consensus
		}
	}
	return committee
}

// GetQuorum returns the number of signers in a certificate.
func (c Committee) GetQuorum() int { return 2*len(c.Keys)/3 + 1 }

// ComputeHash returns the SHA-256 of the version and of the signers in ascending order.
func (c Committee) ComputeHash() Hash {
	buffer := codec.AppendUint(nil, c.ProtocolVersion)
	for _, signer := range slices.Sorted(maps.Keys(c.Keys)) {
		key := c.Keys[signer]
		buffer = append(codec.AppendUint(buffer, signer), key[:]...)
	}
	return sha256.Sum256(buffer)
}

// VerifyCertificate requires the signatures of a quorum of c, whether or not network has the certificate's epoch.
func (c Committee) VerifyCertificate(network *Network, certificate *Certificate) error {
	checks := SignatureChecks{Network: network}
	if err := c.collectQuorum(&checks, certificate); err != nil {
		return err
	}
	return checks.Verify()
}

// ComputeNamesHash returns the SHA-256 of what makes an entry readable: the members' names and the currencies' exponents.
func (c *Configuration) ComputeNamesHash() Hash {
	buffer := codec.AppendList(nil, c.Members, func(member *Member, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(member.Name)) })
	return sha256.Sum256(codec.AppendList(buffer, c.Currencies, func(currency Currency, buffer []byte) []byte {
		return append(append(buffer, currency.Code[:]...), currency.Exponent)
	}))
}

// HashRoster returns Checkpoint.RosterHash from the hashes of its parts.
func HashRoster(namesHash, committeeHash, nextCommitteeHash Hash) Hash {
	return sha256.Sum256(slices.Concat(namesHash[:], committeeHash[:], nextCommitteeHash[:]))
}

// ComputeRosterHash returns the Checkpoint.RosterHash of a chain block that executes under c and leaves next in force.
func (c *Configuration) ComputeRosterHash(next *Configuration) Hash {
	return HashRoster(c.ComputeNamesHash(), c.BuildCommittee().ComputeHash(), next.BuildCommittee().ComputeHash())
}
