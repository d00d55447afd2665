package devnet

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

// The default sizes. The first members are the producers and the signers. With more signers, a faulty third of those could be most of the producers.
const (
	DefaultNodeCount     = 7
	DefaultProducerCount = 50
	DefaultSignerCount   = DefaultProducerCount
)

const (
	defaultBalance      = "1000000.00"
	issuerCapMinorUnits = 1_000_000_000_00
)

// Regions lists the regions. Member i is in region i mod 5.
var Regions = [...]string{"europe", "north-america", "south-america", "africa", "asia"}

// regionCountries holds the country in the BICs of each of Regions.
var regionCountries = [len(Regions)]string{"SE", "US", "BR", "KE", "SG"}

// GetMemberName returns the name of the member with the given index.
func GetMemberName(member int) string { return fmt.Sprintf("member-%03d", member) }

// GetRegionIndex returns a member's index in Regions.
func GetRegionIndex(member int) int { return member % len(Regions) }

// getBIC returns a test BIC, which has a zero as its eighth character: LAAASEL0 for member 0.
func getBIC(member int) string {
	return fmt.Sprintf("L%c%c%c%sL0", 'A'+member/(26*26)%26, 'A'+member/26%26, 'A'+member%26, regionCountries[GetRegionIndex(member)])
}

// ApplyDefaults fills in the zero fields as for a new ledger, and validates the counts.
func (l *Layout) ApplyDefaults() error {
	l.NodeCount = cmp.Or(l.NodeCount, DefaultNodeCount)
	l.ProducerCount = cmp.Or(l.ProducerCount, min(l.NodeCount, DefaultProducerCount))
	l.SignerCount = cmp.Or(l.SignerCount, min(l.NodeCount, DefaultSignerCount))
	l.StartTime = cmp.Or(l.StartTime, time.Now())
	l.Timing = cmp.Or(l.Timing, new(protocol.GetDefaultTiming()))
	if l.Parameters == nil {
		l.Parameters = new(protocol.GetDefaultParameters())
		l.Parameters.ProducersPerSlot = min(l.Parameters.ProducersPerSlot, l.ProducerCount)
	}
	if l.GetKeys == nil {
		l.GetKeys = func(int) config.PrivateKeys { return config.GenerateKeys() }
	}
	if l.GetToken == nil {
		l.GetToken = func(int) string { return config.GenerateToken() }
	}
	return cmp.Or(
		checkCount("nodes", l.NodeCount, protocol.MinSignerCount, protocol.MaxMemberCount),
		checkCount("producers", l.ProducerCount, 1, l.NodeCount),
		checkCount("signers", l.SignerCount, protocol.MinSignerCount, l.NodeCount),
		checkCount("secondaries", l.SecondaryCount, 0, min(l.NodeCount, protocol.MaxMemberCount-l.NodeCount)),
	)
}

func checkCount(name string, count, minCount, maxCount int) error {
	if count < minCount || count > maxCount {
		return fmt.Errorf("the number of %s is %d, expected %d to %d", name, count, minCount, maxCount)
	}
	return nil
}

// DescribeMember returns what a new ledger's layout determines about a member, after ApplyDefaults.
func (l *Layout) DescribeMember(member int) Node {
	regionIndex := GetRegionIndex(member)
	if l.GetRegionIndex != nil {
		regionIndex = l.GetRegionIndex(member)
	}
	return Node{
		Member: GetMemberName(member), Region: Regions[regionIndex],
		IsProducer: member < l.ProducerCount, IsSigner: member < l.SignerCount,
	}
}

func (l *Layout) buildGenesis(placements []Placement, keys []config.PrivateKeys, currencies []protocol.Currency) *protocol.Genesis {
	configuration := protocol.Configuration{ProtocolVersion: cmp.Or(l.ProtocolVersion, protocol.LatestVersion), Parameters: *l.Parameters, Currencies: currencies}
	for member, placement := range placements[:l.NodeCount] {
		description := l.DescribeMember(member)
		configuration.Members = append(configuration.Members, &protocol.Member{
			Name: description.Member, Region: description.Region, IsProducer: description.IsProducer, IsSigner: description.IsSigner,
			Address: placement.PeerAddress, BIC: getBIC(member), Keys: keys[member].GetPublicKeys(),
		})
		configuration.Members[member].QuotaWeight = l.QuotaWeight
	}
	for member, placement := range placements[l.NodeCount:] {
		nodeKeys := keys[l.NodeCount+member].GetPublicKeys()
		configuration.Members = append(configuration.Members, new(configuration.Members[member].NewSecondary(1, placement.PeerAddress, nodeKeys.Identity, nodeKeys.Consensus)))
	}
	return &protocol.Genesis{
		FormatVersion: protocol.GenesisFormatVersion, Name: "devnet", StartTime: l.StartTime.UTC().Truncate(time.Millisecond),
		Timing: *l.Timing, Configuration: configuration,
	}
}

// prepareBalances returns the ledger's currencies and the function that writes its balances file.
func (l *Layout) prepareBalances(nodeCount int) ([]protocol.Currency, func(io.Writer) error, error) {
	issuers := []protocol.Issuer{{Member: GetMemberName(0), CapMinorUnits: issuerCapMinorUnits}}
	rules := ceremony.BalanceRules{AddsCurrencies: true, Currencies: []protocol.Currency{
		{Code: protocol.CurrencyCode{'U', 'S', 'D'}, Exponent: 2, Issuers: issuers},
		{Code: protocol.CurrencyCode{'E', 'U', 'R'}, Exponent: 2, Issuers: issuers},
	}}
	if l.WriteBalances != nil {
		return rules.Currencies, l.WriteBalances, nil
	}
	for member := range nodeCount {
		rules.MemberNames = append(rules.MemberNames, GetMemberName(member))
	}
	balances, err := l.readBalances(rules)
	if err != nil {
		return nil, nil, err
	}
	return balances.Currencies, balances.WriteCanonical, nil
}

func (l *Layout) readBalances(rules ceremony.BalanceRules) (*ceremony.Balances, error) {
	if l.BalancesFile != "" {
		return ceremony.ReadBalancesFile(l.BalancesFile, rules)
	}
	rows := []string{protocol.BalancesHeader}
	for _, name := range rules.MemberNames {
		rows = append(rows, name+",usd,USD,"+defaultBalance, name+",eur,EUR,"+defaultBalance)
	}
	return ceremony.ReadBalances(strings.NewReader(strings.Join(rows, "\n")+"\n"), rules)
}

// CountMembers returns the number of a devnet's primary nodes, which precede its secondary ones.
func CountMembers(genesis *protocol.Genesis) int {
	return len(slices.DeleteFunc(slices.Clone(genesis.Configuration.Members), func(node *protocol.Member) bool { return node.IsSecondary() }))
}

// checkGenesis compares the fields of l that are set with a stored genesis.
func (l *Layout) checkGenesis(genesis *protocol.Genesis) error {
	members, producerCount, signerCount := genesis.Configuration.Members, 0, 0
	for _, member := range members {
		if member.IsProducer {
			producerCount++
		}
		if member.IsSigner {
			signerCount++
		}
	}
	memberCount := CountMembers(genesis)
	if err := cmp.Or(
		checkStored("number of nodes", l.NodeCount, memberCount),
		checkStored("number of secondaries", l.SecondaryCount, len(members)-memberCount),
		checkStored("number of producers", l.ProducerCount, producerCount),
		checkStored("number of signers", l.SignerCount, signerCount),
		checkStored("start time", l.StartTime.UTC().Truncate(time.Millisecond), genesis.StartTime.UTC()),
		checkStored("timing", *cmp.Or(l.Timing, &genesis.Timing), genesis.Timing),
		checkStored("parameters", *cmp.Or(l.Parameters, &genesis.Configuration.Parameters), genesis.Configuration.Parameters),
	); err != nil {
		return err
	}
	if l.GetKeys != nil {
		if err := checkStored("first identity key", l.GetKeys(0).GetPublicKey(config.PurposeIdentity), members[0].Keys.Identity); err != nil {
			return err
		}
	}
	if l.BalancesFile == "" && l.WriteBalances == nil {
		return nil
	}
	_, writeBalances, err := l.prepareBalances(memberCount)
	if err != nil {
		return err
	}
	hasher := sha256.New()
	if err := writeBalances(hasher); err != nil {
		return err
	}
	return checkStored("balances hash", protocol.Hash(hasher.Sum(nil)), genesis.BalancesHash)
}

func checkStored[T comparable](name string, requested, stored T) error {
	var unset T
	if requested != unset && requested != stored {
		return fmt.Errorf("its %s is %+v, not %+v", name, stored, requested)
	}
	return nil
}
