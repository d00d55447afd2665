package duplicatecheck

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
)

// ErrEqualsPredecessorTransfer is wrapped by the refusal of a transfer that may repeat one of a preceding ledger.
var ErrEqualsPredecessorTransfer = errors.New("it may be paid; look it up there")

// unreadableDigest stands for the content of a transfer whose memo is unreadable. Every content equals it.
var unreadableDigest protocol.Hash

// predecessorKey has the public fields of a transfer. It names the creditor, because a successor has other member indexes.
// Files store its encoding, which therefore never changes.
type predecessorKey struct{ creditor, amount, currency string }

func (k predecessorKey) encodeKey(digest protocol.Hash, messageID string) string {
	units, fraction, _ := strings.Cut(k.amount, ".") // A successor can give the currency another exponent.
	return fmt.Sprintf("%s,%s.%s,%s,%s,%s", k.creditor, units, strings.TrimRight(fraction, "0"), k.currency, digest, messageID)
}

// ListPredecessorKeys returns the keys by which a successor finds transfer, which is the result of a look-up with its memo on a closed ledger.
func ListPredecessorKeys(transfer *client.Operation) (keys []string) {
	key := predecessorKey{transfer.Creditor, transfer.Amount, transfer.Currency}
	if transfer.IsMemoUnreadable {
		return []string{key.encodeKey(unreadableDigest, "")}
	}
	content := paymentcontent.Describe([]byte(transfer.CreditAccount), []byte(transfer.Memo))
	for _, digest := range listIndexedDigests(&content, false) {
		if keys = append(keys, key.encodeKey(digest, "")); content.MessageID != "" {
			keys = append(keys, key.encodeKey(digest, content.MessageID))
		}
	}
	return keys
}

// checkPredecessors continues a search without a result on the preceding ledgers. Their transfers count
// as payments without an origin, made at this ledger's start and before protocol version 4.
func (s *transferSearch) checkPredecessors() error {
	if len(s.network.Predecessors) == 0 || s.isExempt(0) {
		return nil
	} else if s.isReleasedCommand {
		return fmt.Errorf("%w on the preceding ledger", ErrUnavailable)
	}
	countsWithoutMessageID := !s.hasOlderPayment && (s.isDerived() || s.isWithin(s.getWindow(), 0))
	if !countsWithoutMessageID && s.content.MessageID == "" {
		return nil
	}
	configuration := s.network.GetCurrentEpoch().Configuration
	currency := configuration.FindCurrency(s.transfer.Currency)
	if currency == nil {
		return nil // The transfer cannot be paid.
	}
	key := predecessorKey{configuration.GetMemberName(s.transfer.Creditor), protocol.FormatAmount(s.transfer.Amount, currency.Exponent), currency.Code.String()}
	keys := []string{key.encodeKey(unreadableDigest, "")}
	for _, digest := range listSearchedDigests(&s.content, true) {
		if countsWithoutMessageID {
			keys = append(keys, key.encodeKey(digest, ""))
		} else {
			keys = append(keys, key.encodeKey(digest, s.content.MessageID))
		}
	}
	location, err := s.predecessors.FindPayment(keys)
	if errors.Is(err, predecessorids.ErrMissingPayments) {
		return fmt.Errorf("%w, because %w; install the file of audit export-payments and restart the node, or %s", ErrUnavailable, err, s.formatExemption(0))
	} else if location != nil {
		return fmt.Errorf("the transfer of %s %s to %s equals the one at position %d of the preceding ledger %s, so %w, and if this is a new payment, %s",
			key.amount, key.currency, key.creditor, location.Position, location.GenesisHash, ErrEqualsPredecessorTransfer, s.formatExemption(0))
	}
	return err
}
