package statestore

import (
	"errors"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// gapBalancesFilePrefix, followed by the first position of a gap, names the file with the member's balances before
// that position. The running balances of an earlier gap follow from them even if no member holds the later one.
const gapBalancesFilePrefix = "gap-balances."

// gapBalances is the content of one such file. It omits the accounts with a balance of zero.
type gapBalances struct {
	position uint64
	// byAccount is nil if the file is absent or corrupt.
	byAccount map[string]uint64
}

func formatGapBalancesName(position uint64) string {
	return gapBalancesFilePrefix + strconv.FormatUint(position, 10)
}

// writeGapBalances stores the member's balances at the head, where an installation starts a gap, if an earlier gap is open.
func (s *memberReader) writeGapBalances() error {
	if len(s.GetCoverage().Gaps) == 0 {
		return nil
	}
	var encoded []byte
	var accountCount uint64
	for account := range s.accounts.IterateAccounts() {
		if account.Member == s.config.Self && account.Balance > 0 {
			encoded = codec.AppendUint(codec.AppendBytes(encoded, account.Name), account.Balance)
			accountCount++
		}
	}
	path := s.getPath(formatGapBalancesName(s.GetHead().Checkpoint.LedgerSize))
	return durablefile.ReplaceFrame(s.config.FS, path, append(codec.AppendUint(nil, accountCount), encoded...))
}

func readBalancesByAccount(reader *codec.Reader) map[string]uint64 {
	balances := map[string]uint64{}
	codec.ReadList(reader, "account count", math.MaxInt, func(reader *codec.Reader) struct{} {
		name := string(reader.ReadBytes("account name", protocol.MaxAccountNameBytes))
		balances[name] = reader.ReadUint("balance")
		return struct{}{}
	})
	return balances
}

// readGapBalances returns the member's balances before the gap that starts at position, or nil if they are not stored.
func (s *memberReader) readGapBalances(position uint64) (map[string]uint64, error) {
	cached := s.cachedGapBalances.Load()
	if cached == nil || cached.position != position {
		balances, err := durablefile.DecodeFile(s.config.FS, s.getPath(formatGapBalancesName(position)), readBalancesByAccount)
		if errors.Is(err, durablefile.ErrCorrupt) {
			s.config.Logger.Warn("the backfill ignores the stored balances before a gap", "error", err)
			balances = nil
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		cached = &gapBalances{position, balances}
		s.cachedGapBalances.Store(cached)
	}
	return cached.byAccount, nil
}

// removeGapBalances deletes the stored balances, except those before keptGaps.
func (s *memberReader) removeGapBalances(keptGaps []Gap) error {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		isKept := slices.ContainsFunc(keptGaps, func(gap Gap) bool { return name == formatGapBalancesName(gap.FirstPosition) })
		if strings.HasPrefix(name, gapBalancesFilePrefix) && !isKept {
			err = errors.Join(err, s.config.FS.Remove(s.getPath(name)))
		}
	}
	return err
}
