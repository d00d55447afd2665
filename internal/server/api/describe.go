package api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"sort"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func (s *queryService) getMemberName(member protocol.MemberIndex) string {
	return s.Network.GetCurrentEpoch().GetMemberName(member)
}

// formatMoney shows minor units if the currency is not on the ledger.
func (s *queryService) formatMoney(minorUnits uint64, code protocol.CurrencyCode) string {
	return formatMoneyIn(s.Network.GetCurrentEpoch().Configuration, minorUnits, code)
}

func formatMoneyIn(configuration *protocol.Configuration, minorUnits uint64, code protocol.CurrencyCode) string {
	var exponent uint8
	if currency := configuration.FindCurrency(code); currency != nil {
		exponent = currency.Exponent
	}
	return protocol.FormatAmount(minorUnits, exponent)
}

// selectConfiguration returns the configuration that describes state. A rejected or expired operation can name
// a currency or member that only a later epoch has, so it keeps the configuration of its own epoch.
func (s *queryService) selectConfiguration(state *outbox.State) *protocol.Configuration {
	if state.Status == outbox.StatusRejected || state.Status == outbox.StatusExpired {
		transitions := s.Store.GetTransitions()
		number := sort.Search(len(transitions), func(index int) bool {
			end := &transitions[index].Certificate.Checkpoint
			if !state.HasPosition() {
				return state.Slot <= end.Slot
			}
			return state.Position < end.LedgerSize
		})
		if epoch, err := s.Network.GetEpoch(uint32(number)); err == nil {
			return epoch.Configuration
		}
	}
	return s.Network.GetCurrentEpoch().Configuration
}

// openMemo returns no text for a memo of other members or an unreadable one. A client that signs its
// own batches can encrypt any bytes, and JSON carries only UTF-8.
func (s *queryService) openMemo(operation *protocol.Operation) (text string, isUnreadable bool, _ error) {
	if len(operation.Memo) == 0 {
		return "", false, nil
	}
	operation, isLost := s.restoreEnvelope(operation)
	if isLost {
		return "", true, nil
	}
	plaintext, err := s.Keyring.Open(operation)
	if errors.Is(err, memo.ErrDetached) {
		return "", false, fmt.Errorf("operation %s: %w", operation.ID, err)
	}
	if errors.Is(err, memo.ErrUnreadable) && s.Keyring.LacksNewestKey() && len(s.Store.GetHead().Configuration.ListIdentityKeys(s.Self)) > 1 {
		return "", false, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"the memo of operation %s: %v; use another node of the member, or omit_memos=true", operation.ID, errMissingMemoKey)
	}
	text = string(plaintext)
	if !utf8.ValidString(text) { // The check is several times as fast as the conversion.
		text = strings.ToValidUTF8(text, "\uFFFD")
	}
	return text, errors.Is(err, memo.ErrUnreadable), nil
}

func (s *queryService) describeCheckpoint(head statestore.Head, isCurrent bool) client.Checkpoint {
	return client.Checkpoint{
		LedgerSize: head.Checkpoint.LedgerSize,
		LogRoot:    head.Checkpoint.LogRoot.String(),
		Time:       s.Network.GetSlotTime(head.Checkpoint.Slot),
		Block:      head.Checkpoint.Block.String(),
		Slot:       uint64(head.Checkpoint.Slot),
		Height:     head.Height,
		Epoch:      head.Configuration.Number,
		IsCurrent:  isCurrent && !s.Network.IsFinalityBehind(s.GetTime(), head.Checkpoint.Slot),
	}
}

// describeEntry is describeState with the memo, which for an applied decision is that of its transfer.
func (s *queryService) describeEntry(state outbox.State, omitMemo bool) (description client.Operation, err error) {
	if description = s.describeState(state); !omitMemo {
		description.Memo, description.IsMemoUnreadable, err = s.openEntryMemo(state.Operation, state.Outcome)
		description.Payment = iso20022.DecodeDetails(description.Memo)
	}
	return description, err
}

func (s *queryService) describeState(state outbox.State) client.Operation {
	operation := state.Operation
	description := client.Operation{
		Type:      operation.Kind.String(),
		ID:        operation.ID.String(),
		Debtor:    s.getMemberName(operation.Member),
		Currency:  operation.Currency.String(),
		ExpiresAt: time.UnixMilli(operation.ExpiresAtMs).UTC(),
		Status:    client.Status(state.Status.String()),
	}
	description.IsSuperseded = state.IsSuperseded
	configuration := s.selectConfiguration(&state)
	description.DebitAccount, description.Creditor, description.CreditAccount = receiptbuilder.DescribeAccounts(configuration, operation)
	details, statedReason := receiptbuilder.DescribeDetails(configuration, operation)
	description.Details, description.Reason = client.Details(details), statedReason
	if operation.Kind == protocol.KindTransfer {
		description.Creditor = configuration.GetMemberName(operation.Creditor)
	}
	if operation.Kind.HasAmount() {
		description.Amount = formatMoneyIn(configuration, operation.Amount, operation.Currency)
	}
	if operation.Kind == protocol.KindExchange {
		description.CounterLeg = describeCounterLegIn(configuration, operation.Payload)
	}
	switch {
	case state.Status == outbox.StatusPending:
	case !state.HasPosition():
		description.Reason, description.ReasonDetail = "AB03", "the expiry passed before the operation had a position"
		description.MarkerPosition = state.Marker.GetPosition()
	default:
		slot, err := s.Store.CheckSlot(state.Position, state.Slot)
		description.Position, description.Time, description.IsTimeDisputed = new(state.Position), s.Network.GetSlotTime(slot), err != nil
		if state.Outcome.IsRejection() {
			description.Reason, description.ReasonDetail = state.Outcome.GetReason()
		}
	}
	if state.IsPermanent || configuration.IsVersion4() {
		description.RetryID = receiptbuilder.DescribeRetryID(state.Status.String(), operation.ID)
	}
	return description
}

func (s *queryService) describeCounterLeg(payload []byte) *client.CounterLeg {
	return describeCounterLegIn(s.Network.GetCurrentEpoch().Configuration, payload)
}

func describeCounterLegIn(configuration *protocol.Configuration, payload []byte) *client.CounterLeg {
	leg, err := protocol.DecodeCounterLeg(payload)
	if err != nil {
		return nil
	}
	return &client.CounterLeg{
		DebitAccount: string(leg.DebitAccount), CreditAccount: string(leg.CreditAccount),
		Amount: formatMoneyIn(configuration, leg.Amount, leg.Currency), Currency: leg.Currency.String(),
		Key: leg.Key.String(), Signature: hex.EncodeToString(leg.Signature[:]),
	}
}
