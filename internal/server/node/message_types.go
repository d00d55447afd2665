package node

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
)

// optionalMessageTypes lists the types that this build handles and release 0.1.0 does not. The
// transport advertises them; a new type is neither sent to this node nor delivered until it is listed.
var optionalMessageTypes = append([]protocol.MessageType{
	typeTokens, typeTokenProof, signerhealth.TypeReport, typeAgeReport, backfill.TypeRequest, backfill.TypeResponse, backfill.TypeCertificateRequest, finality.TypeViewRequest, forkchoice.TypeInventory,
	submission.QuotaMessageType, replica.TypeLagNotice, outboxservice.TypeAnnouncements, outboxservice.TypeConfirmation,
	outboxservice.TypeIDRequest, outboxservice.TypeOrderNotice, outboxservice.TypeIDResponse,
	finality.TypeStallNotice, backfill.TypeMemberRequest, backfill.TypeMemberResponse,
	repair.TypeRequest, repair.TypeShard, catchup.TypeFilteredBlockRequest, catchup.TypeFilteredBlockResponse,
	subscription.TypeBlock, subscription.TypeBlockNotice, subscription.TypeRequest, subscription.TypeRefusal, subscription.TypeCertificate, subscription.TypeFinalizationNotice,
}, archive.MessageTypes...)
