package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const summaryFormatVersion = 1

// IssuerKey identifies one issuer of one currency.
type IssuerKey struct {
	Currency protocol.CurrencyCode
	Member   protocol.MemberIndex
}

// Summary is the small part of the state after a chain block. It is immutable, and shares its
// unchanged fields with the summaries of other blocks.
type Summary struct {
	Height     uint64 // The number of chain blocks after genesis.
	Checkpoint protocol.Checkpoint
	// Configuration is in force for the next chain block.
	Configuration *protocol.Configuration
	// Frontier holds the roots of the log's maximal perfect subtrees, from left to right.
	Frontier []protocol.Hash
	// Supply is the sum of all balances per currency, in minor units.
	Supply map[protocol.CurrencyCode]uint64
	// Outstanding is the issued minus the redeemed amount per issuer, in minor units.
	Outstanding map[IssuerKey]uint64
	Governance  governance.State
	// Records is not part of the encoding, because it can be large.
	Records *Records
}

// NewGenesisSummary returns the summary of the empty ledger. supply sums the opening balances.
func NewGenesisSummary(network *protocol.Network, supply map[protocol.CurrencyCode]uint64) *Summary {
	return &Summary{Checkpoint: network.GetGenesisCheckpoint(), Configuration: &network.Configuration, Supply: maps.Clone(supply), Records: buildOpeningRecords(network.Genesis)}
}

// AppendTo appends the canonical encoding of s, with the epoch number in place of the configuration.
func (s *Summary) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, summaryFormatVersion), s.Height)
	buffer = codec.AppendUint(s.Checkpoint.AppendTo(buffer), s.Configuration.Number)
	buffer = codec.AppendList(buffer, s.Frontier, protocol.Hash.AppendTo)
	return s.appendTotalsAndGovernance(buffer)
}

func (s *Summary) appendTotalsAndGovernance(buffer []byte) []byte {
	buffer = appendAmounts(buffer, s.Supply, compareCurrencies, appendCurrency)
	buffer = appendAmounts(buffer, s.Outstanding, compareIssuers, appendIssuer)
	return s.Governance.AppendTo(buffer)
}

// DecodeSummary decodes a summary and takes its configuration from network. The result does not
// alias data.
func DecodeSummary(data []byte, network *protocol.Network) (*Summary, error) {
	summary, err := codec.Decode(data, func(reader *codec.Reader) *Summary { return readSummary(reader, network) })
	if err == nil {
		err = summary.validateFrontier()
	}
	if err != nil {
		return nil, fmt.Errorf("decode ledger summary: %w", err)
	}
	return summary, nil
}

func readSummary(reader *codec.Reader, network *protocol.Network) *Summary {
	if version := reader.ReadUint("format version"); version != summaryFormatVersion {
		reader.Fail("format version is %d, expected %d", version, summaryFormatVersion)
	}
	summary := &Summary{Height: reader.ReadUint("height"), Checkpoint: protocol.ReadCheckpoint(reader)}
	epoch, err := network.GetEpoch(uint32(reader.ReadBounded("epoch", math.MaxInt32)))
	if err != nil {
		reader.Fail("%w", err)
		return nil
	}
	summary.Configuration = epoch.Configuration
	summary.Frontier = codec.ReadList(reader, "frontier size", 64, protocol.ReadHash)
	summary.Supply = readAmounts(reader, compareCurrencies, readCurrency)
	summary.Outstanding = readAmounts(reader, compareIssuers, readIssuer)
	summary.Governance = governance.ReadState(reader)
	return summary
}

func (s *Summary) validateFrontier() error {
	if len(s.Frontier) != bits.OnesCount64(s.Checkpoint.LedgerSize) || ComputeLogRoot(s.Frontier) != s.Checkpoint.LogRoot {
		return errors.New("the frontier does not match the checkpoint's ledger size and log root")
	}
	return nil
}

// appendAmounts omits zero amounts, so that the encoding does not tell them from absent ones.
func appendAmounts[K comparable](buffer []byte, amounts map[K]uint64, compare func(K, K) int, appendKey func(K, []byte) []byte) []byte {
	keys := slices.DeleteFunc(slices.SortedFunc(maps.Keys(amounts), compare), func(key K) bool { return amounts[key] == 0 })
	return codec.AppendList(buffer, keys, func(key K, buffer []byte) []byte {
		return codec.AppendUint(appendKey(key, buffer), amounts[key])
	})
}

func readAmounts[K comparable](reader *codec.Reader, compare func(K, K) int, readKey func(*codec.Reader) K) map[K]uint64 {
	amounts := map[K]uint64{}
	var previousKey K
	for index := range reader.ReadCount("amount count", math.MaxInt32) {
		key, amount := readKey(reader), reader.ReadUint("amount")
		if amount == 0 || (index > 0 && compare(previousKey, key) >= 0) {
			reader.Fail("amount %d is zero or out of order", index)
			break
		}
		amounts[key], previousKey = amount, key
	}
	return amounts
}

func compareCurrencies(left, right protocol.CurrencyCode) int {
	return bytes.Compare(left[:], right[:])
}

func appendCurrency(code protocol.CurrencyCode, buffer []byte) []byte {
	return append(buffer, code[:]...)
}

func readCurrency(reader *codec.Reader) (code protocol.CurrencyCode) {
	reader.ReadInto(code[:])
	return code
}

func compareIssuers(left, right IssuerKey) int {
	return cmp.Or(compareCurrencies(left.Currency, right.Currency), cmp.Compare(left.Member, right.Member))
}

func appendIssuer(key IssuerKey, buffer []byte) []byte {
	return codec.AppendUint(appendCurrency(key.Currency, buffer), key.Member)
}

func readIssuer(reader *codec.Reader) IssuerKey {
	return IssuerKey{readCurrency(reader), protocol.ReadMemberIndex(reader)}
}
