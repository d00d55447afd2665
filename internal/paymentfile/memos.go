package paymentfile

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const memoDigestDomain = "lindqvist memo digest 1"

// ComputeMemoDigest returns the digest that the node keys to get the Operation.MemoDigest of the operation with id.
// Memos that differ only in the message that carried them have one digest.
func ComputeMemoDigest(id, memo string) string {
	content := []byte(memo)
	if payment, err := iso20022.DecodeMemo(memo); err == nil && payment.GroupHeader != nil {
		content = payment.EncodeContent()
	}
	digest := sha256.Sum256(codec.AppendBytes(codec.AppendBytes([]byte(memoDigestDomain), []byte(id)), content))
	return hex.EncodeToString(digest[:])
}

// restoreMemo gives an attempt whose memo the token may not read the memo of payment, if the two are equal.
func restoreMemo(ctx context.Context, node Node, payment *Payment, attempt *client.Operation) error {
	if attempt == nil || attempt.MemoDigest == "" {
		return nil
	}
	digest, err := node.ComputeKeyedDigest(ctx, ComputeMemoDigest(attempt.ID, payment.Transfer.Memo))
	if err != nil {
		return fmt.Errorf("the comparison with the memo of %s failed: %w", attempt.ID, err)
	}
	if attempt.IsMemoUnreadable = digest != attempt.MemoDigest; !attempt.IsMemoUnreadable {
		attempt.Memo = payment.Transfer.Memo
	}
	return nil
}
