// Package protocoltest builds small networks with known keys, for tests and the simulator.
package protocoltest

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// OpeningBalance is the balance, in minor units, of each member's accounts "usd" and "eur".
const OpeningBalance = 100_000_000

// The fixture's regions and currencies.
var (
	Regions = []string{"europe", "north-america", "south-america", "africa", "asia"}
	USD     = protocol.CurrencyCode{'U', 'S', 'D'}
	EUR     = protocol.CurrencyCode{'E', 'U', 'R'}
)

// Fixture is a genesis with its private keys. Adjust Genesis before calling protocol.NewNetwork.
type Fixture struct {
	Genesis  *protocol.Genesis
	Balances []byte // The opening balances file.
}

// NewFixture returns a network on GetDefaultVersion whose first members are the producers and signers.
// Member 0 is the issuer of USD.
func NewFixture(memberCount, producerCount, signerCount int) *Fixture {
	configuration := protocol.Configuration{
		ProtocolVersion: GetDefaultVersion(),
		Parameters:      protocol.GetDefaultParameters(),
		Currencies: []protocol.Currency{
			{Code: USD, Exponent: 2, Issuers: []protocol.Issuer{{Member: "member-000", CapMinorUnits: OpeningBalance}}},
			{Code: EUR, Exponent: 2},
		},
	}
	balances := bytes.NewBufferString(protocol.BalancesHeader + "\n")
	for index := range memberCount {
		member := NewMember(protocol.MemberIndex(index))
		member.IsProducer, member.IsSigner = index < producerCount, index < signerCount
		configuration.Members = append(configuration.Members, &member)
		fmt.Fprintf(balances, "%[1]s,usd,USD,%[2]s\n%[1]s,eur,EUR,%[2]s\n", member.Name, protocol.FormatAmount(OpeningBalance, 2))
	}
	return &Fixture{Balances: balances.Bytes(), Genesis: &protocol.Genesis{
		FormatVersion: protocol.GenesisFormatVersion,
		Name:          "fixture",
		StartTime:     time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC),
		Timing:        protocol.GetDefaultTiming(),
		BalancesHash:  sha256.Sum256(balances.Bytes()),
		Configuration: configuration,
	}}
}

// NewVersion1Fixture is NewFixture for a network that starts on protocol version 1.
func NewVersion1Fixture(memberCount, producerCount, signerCount int) *Fixture {
	fixture := NewFixture(memberCount, producerCount, signerCount)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version1
	return fixture
}

// NewVersion2Fixture is NewFixture for a network that starts on protocol version 2.
func NewVersion2Fixture(memberCount, producerCount, signerCount int) *Fixture {
	fixture := NewFixture(memberCount, producerCount, signerCount)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version2
	return fixture
}

// NewVersion3Fixture is NewFixture for a network that starts on protocol version 3.
func NewVersion3Fixture(memberCount, producerCount, signerCount int) *Fixture {
	fixture := NewFixture(memberCount, producerCount, signerCount)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version3
	return fixture
}

// NewVersion4Fixture is NewFixture for a network that starts on protocol version 4.
func NewVersion4Fixture(memberCount, producerCount, signerCount int) *Fixture {
	fixture := NewFixture(memberCount, producerCount, signerCount)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version4
	return fixture
}

// NewVersion5Fixture is NewFixture for a network that starts on protocol version 5.
func NewVersion5Fixture(memberCount, producerCount, signerCount int) *Fixture {
	fixture := NewFixture(memberCount, producerCount, signerCount)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version5
	return fixture
}

// NewMember returns a member without roles, with the keys that GetSeed derives for index.
func NewMember(index protocol.MemberIndex) protocol.Member {
	memoSeed := GetSeed(index, "memo")
	memoKey, err := ecdh.X25519().NewPrivateKey(memoSeed[:])
	if err != nil {
		panic(err) // Any 32 bytes are a valid X25519 key.
	}
	return protocol.Member{
		Name:    fmt.Sprintf("member-%03d", index),
		Region:  Regions[int(index)%len(Regions)],
		Address: fmt.Sprintf("127.0.0.1:%d", 1+int(index)),
		Keys: protocol.MemberKeys{
			Identity:       GetSigner(index, "identity").GetPublicKey(),
			Consensus:      GetSigner(index, "consensus").GetPublicKey(),
			Payment:        GetSigner(index, "payment").GetPublicKey(),
			Administration: GetSigner(index, "administration").GetPublicKey(),
			Memo:           []protocol.PublicKey{protocol.PublicKey(memoKey.PublicKey().Bytes())},
		},
	}
}

// GetSeed returns the private key of member for a purpose: identity, consensus, payment,
// administration or memo.
func GetSeed(member protocol.MemberIndex, purpose string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %d", purpose, member))
}

// GetSigner returns the signer of member for a purpose.
func GetSigner(member protocol.MemberIndex, purpose string) protocol.Signer {
	return protocol.NewSigner(GetSeed(member, purpose))
}

// NewTransfer returns a transfer between two members' "usd" accounts, with an ID made from number.
func NewTransfer(number uint64, debtor, creditor protocol.MemberIndex, amount uint64, expiresAtMs int64) protocol.Operation {
	operation := protocol.Operation{
		Kind: protocol.KindTransfer, Member: debtor, Creditor: creditor, Amount: amount, Currency: USD,
		DebitAccount: []byte("usd"), CreditAccount: []byte("usd"), ExpiresAtMs: expiresAtMs,
	}
	binary.BigEndian.PutUint64(operation.ID[8:], number)
	return operation
}
