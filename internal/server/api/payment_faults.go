package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var errMissingMemoKey = errors.New("this node lacks the registered memo key, so it cannot decrypt new memos")

// listPaymentFaults returns the failures of disks, the external signer and the network that keep a current node from paying.
func (s *server) listPaymentFaults() (faults []error) {
	for _, err := range []error{s.Submissions.CheckWrites(), s.Tokens.CheckWrites(), s.Submissions.CheckSigner(), s.Submissions.CheckDelivery()} {
		if err != nil {
			faults = append(faults, err)
		}
	}
	return faults
}

// checkCanPay returns the 503 of /readyz at a current node that cannot serve its member's payments. Missing keys and
// history count only if the member has another node, since the node still serves every other request.
func (s *server) checkCanPay() error {
	head := s.Store.GetHead()
	var cause error
	if len(s.listPaymentFaults()) > 0 { // /readyz needs no token, and a fault can name files.
		cause = errors.New("its disk, its external signer or its network fails; see the warnings in its status")
	} else if len(head.Configuration.ListIdentityKeys(s.Self)) > 1 {
		if s.Keyring.LacksNewestKey() {
			cause = errMissingMemoKey
		}
		cause = cmp.Or(s.Submissions.CheckAdmission(), cause)
	}
	if cause == nil {
		return nil
	}
	problem := newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the node cannot serve its member's payments: %v", cause)
	problem.Checkpoint = new(s.describeCheckpoint(head, true))
	return problem
}

// findPaymentProblem returns why a current node cannot pay for its member, or "".
func (s *server) findPaymentProblem() string {
	configuration := s.Store.GetHead().Configuration
	switch faults := s.listPaymentFaults(); {
	case !configuration.IsActive(s.Self):
		return "its member is suspended or removed"
	case !outbox.CanMemberPay(configuration, s.Self):
		return "the payment key is revoked"
	case s.Submissions.LacksRegisteredKey():
		return "it lacks the registered payment key"
	case len(faults) > 0:
		return faults[0].Error()
	}
	return ""
}
