package client

import (
	"context"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

// CodeEqualPayment is the Problem.Code of a transfer or return that equals an earlier payment under another ID.
const CodeEqualPayment = "equal_payment"

// maxCheckBodyBytes keeps a request of FindEqualPayments below the 1 MiB that proxies accept.
const maxCheckBodyBytes = 900 << 10

// DuplicateCheck asks the member's node to refuse a transfer that equals a recent payment of another origin. The origin
// names the file from which the transfer's ID was derived, and is empty for an ID that the row states.
type DuplicateCheck = operationbuilder.DuplicateCheck

// EqualPayment is the latest payment because of which the node refuses a transfer with a DuplicateCheck.
type EqualPayment struct {
	Index         int              `json:"index" doc:"The index of the transfer in the request."`
	ID            string           `json:"id" format:"uuid" doc:"The earlier payment, or the retry that paid it."`
	Status        Status           `json:"status" enum:"reserved,final,rejected" doc:"Only the file command gets rejected, for an unpaid attempt that does not refuse the transfer."`
	Position      uint64           `json:"position"`
	Time          time.Time        `json:"time" doc:"The ledger time at which it was paid or reserved."`
	HasOrigin     bool             `json:"has_origin" doc:"False if it was sent without a duplicate_check, as all payments were before protocol version 4."`
	RetriedID     string           `json:"retried_id,omitzero" format:"uuid" doc:"The equal attempt, if that is unpaid and id is its retry. A retry can have other content."`
	HasStatedID   bool             `json:"has_stated_id,omitzero" doc:"Both the payment and the transfer are rows that state their own ID."`
	MayBeSeparate bool             `json:"may_be_separate,omitzero" doc:"They also share neither a reference nor a MsgId, so only further equal rows show a repeated file."`
	FilePositions []uint64         `json:"file_positions,omitzero" nullable:"false" doc:"With may_be_separate: the positions of the latest equal entries from the payment's file, paid or not."`
	Earlier       []EarlierPayment `json:"earlier,omitzero" nullable:"false" doc:"With has_stated_id: the latest equal payments before this one that also count."`
	Entries       []EqualEntry     `json:"entries,omitzero" nullable:"false" doc:"With has_stated_id: the latest equal entries of rows that state their ID, paid or not, from any file."`
}

// EqualEntry is an attempt of an equal row that states its ID.
type EqualEntry struct {
	ID            string    `json:"id" format:"uuid"`
	Position      uint64    `json:"position"`
	Time          time.Time `json:"time"`
	Origin        string    `json:"origin,omitzero" doc:"Equal for the rows of one file. Absent if the row stated none."`
	IDsHash       string    `json:"ids_hash,omitzero" doc:"Equal for the rows of one file also under another memo key, which can change its origin."`
	KeyGeneration uint8     `json:"key_generation,omitzero" doc:"With ids_hash: the index of the row's memo key among those of the member."`
	PaymentID     string    `json:"payment_id,omitzero" format:"uuid" doc:"The attempt or its retry, if that is paid or reserved."`
	PaymentTime   time.Time `json:"payment_time,omitzero"`
	IsReserved    bool      `json:"is_reserved,omitzero" doc:"The payment awaits its creditor's decision."`
}

// EarlierPayment is a further equal payment with a stated ID. Its fields are those of EqualPayment.
type EarlierPayment struct {
	ID            string    `json:"id" format:"uuid"`
	Position      uint64    `json:"position"`
	Time          time.Time `json:"time"`
	MayBeSeparate bool      `json:"may_be_separate,omitzero"`
}

// String returns a predicate for the refused transfer.
func (p EqualPayment) String() string {
	verb := "paid"
	if p.Status == StatusReserved {
		verb = "reserved"
	}
	if p.RetriedID != "" {
		return fmt.Sprintf("equals the unpaid attempt %s, whose retry %s was %s at %s, possibly with other content",
			p.RetriedID, p.ID, verb, p.Time.UTC().Format(time.RFC3339))
	}
	return fmt.Sprintf("equals payment %s, which was %s at %s", p.ID, verb, p.Time.UTC().Format(time.RFC3339))
}

// EqualPaymentList has one element for each refused transfer, in request order.
type EqualPaymentList struct {
	EqualPayments []EqualPayment `json:"equal_payments" nullable:"false"`
}

// FindEqualPayments lists the transfers that the member's node would refuse with CodeEqualPayment. It sends no payment.
// A transfer needs no ID, and one without a DuplicateCheck is checked like one with an empty origin.
func (c *Client) FindEqualPayments(ctx context.Context, transfers []TransferRequest) (payments []EqualPayment, _ error) {
	maxLength := MaxBulkTransferCount
	for firstIndex, endIndex := 0, 0; firstIndex < len(transfers); firstIndex = endIndex {
		var body []byte
		for ; endIndex < min(len(transfers), firstIndex+maxLength) && len(body) < maxCheckBodyBytes; endIndex++ {
			var err error
			if body, err = protobuf.AppendItem(body, &transfers[endIndex]); err != nil {
				return nil, fmt.Errorf("%w: %w", errEncoding, err)
			}
		}
		// Every node with this route takes protobuf.
		list, err := fetchAcknowledgment[EqualPaymentList](ctx, c, request{path: "/v1/transfers/equal", body: body, contentType: protobuf.MediaType, isSearch: true})
		if HasCode(err, CodeRequestTooLarge) && endIndex-firstIndex > 1 { // A proxy has a lower limit.
			maxLength, endIndex = (endIndex-firstIndex)/2, firstIndex
			continue
		} else if err != nil {
			return nil, err
		}
		for _, payment := range list.EqualPayments {
			if payment.Index < 0 || payment.Index >= endIndex-firstIndex {
				return nil, fmt.Errorf("the response has index %d, expected 0 to %d", payment.Index, endIndex-firstIndex-1)
			}
			payment.Index += firstIndex
			payments = append(payments, payment)
		}
	}
	return payments, nil
}

// CheckEqualReturns fails with CodeEqualPayment if the member's node would refuse the return as a repeat. It sends no payment.
func (c *Client) CheckEqualReturns(ctx context.Context, returnRequest ReturnRequest) error {
	body, err := json.Marshal(&returnRequest)
	if err != nil {
		return fmt.Errorf("%w: %w", errEncoding, err)
	}
	_, err = fetchAcknowledgment[EqualPaymentList](ctx, c, request{path: "/v1/returns/equal", body: body, isSearch: true})
	return err
}
