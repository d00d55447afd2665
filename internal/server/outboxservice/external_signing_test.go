package outboxservice

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// timeoutBlockCount is the number of blocks after which a hanging request has ended.
const timeoutBlockCount = int(signatureTimeout / (clusterBlockMs * time.Millisecond))

// delayedSigner is an external signer with the payment key of member 0. A negative delayMs makes it fail.
type delayedSigner struct {
	protocol.Signer
	delayMs atomic.Int64
}

func (d *delayedSigner) RequestSignature(ctx context.Context, message []byte) (protocol.Signature, error) {
	if d.delayMs.Load() < 0 {
		return protocol.Signature{}, errors.New("the signer is absent")
	}
	select {
	case <-time.After(time.Duration(d.delayMs.Load()) * time.Millisecond):
		return d.Sign(message), nil
	case <-ctx.Done():
		return protocol.Signature{}, ctx.Err()
	}
}

// startExternalCluster gives node 0 an external payment key.
func startExternalCluster(t *testing.T) (*cluster, *fixture, *delayedSigner) {
	c, signer := newCluster(t), &delayedSigner{Signer: protocoltest.GetSigner(0, "payment")}
	node := c.nodes[0]
	node.config.PaymentSigner, node.config.ExternalSigners = nil, []protocol.ExternalSigner{signer}
	node.restartAfterPowerLoss()
	synctest.Wait()
	return c, node, signer
}

// commitSentBatches also requires that every sent batch has a valid signature.
func (c *cluster) commitSentBatches(blockCount int) {
	for range blockCount {
		batches := c.collectBatches()
		require.NoError(c.t, c.chain.Network.Verify(&submission.BatchMessage{Batches: batches}))
		c.commitBlock(batches)
	}
}

func TestAcceptedTransferOutlastsSignerOutageAndRestart(t *testing.T) {
	for name, delayMs := range map[string]int64{"absent": -1, "hanging": time.Hour.Milliseconds()} {
		for _, outlastsExpiry := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, node, signer := startExternalCluster(t)
					const outageBlockCount = 4
					expiresAtMs, expectedStatus := c.getLedgerTimeMs()+c.chain.Network.Timing.MaxLifetimeMs, outbox.StatusFinal
					accepted := newTransfer(1, 1, expiresAtMs)
					if outlastsExpiry {
						accepted.ExpiresAtMs, expectedStatus = c.getLedgerTimeMs()+clusterBlockMs, outbox.StatusExpired
					}
					signer.delayMs.Store(delayMs)
					requireResults(t, node.submitOperations(accepted), outbox.StatusPending)
					node.restartAfterPowerLoss()
					c.commitSentBatches(outageBlockCount)
					require.Empty(t, c.inTransit)
					require.ErrorContains(t, node.CheckSigner(), "external signer")
					require.NoError(t, node.CheckDelivery())
					requireResults(t, node.submitOperations(accepted, newTransfer(2, 1, expiresAtMs)), outbox.StatusPending, outbox.ErrSignerUnavailable)

					// A client's batch does not need the signer.
					clientResults := node.submitSigned(newTransfer(3, 1, expiresAtMs))
					c.commitSentBatches(2)
					requireResults(t, node.waitForResults(clientResults), outbox.StatusFinal)

					signer.delayMs.Store(10)
					c.commitSentBatches(timeoutBlockCount + outageBlockCount)
					require.NoError(t, node.CheckSigner())
					requireResults(t, node.submitOperations(accepted, newTransfer(2, 1, expiresAtMs)), expectedStatus, outbox.StatusPending)
				})
			})
		}
	}
}

func TestSlowSignerCausesRefusalsButSignsAcceptedTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, node, signer := startExternalCluster(t)
		expiresAtMs := c.getLedgerTimeMs() + c.chain.Network.Timing.MaxLifetimeMs
		signer.delayMs.Store((maxSigningDelay + time.Second).Milliseconds())
		results := node.submitOperations(newTransfer(1, 1, expiresAtMs))
		c.commitSentBatches(timeoutBlockCount)
		requireResults(t, node.waitForResults(results), outbox.StatusFinal)
		requireResults(t, node.submitOperations(newTransfer(2, 1, expiresAtMs)), outbox.ErrSignerUnavailable)
	})
}

func TestSigningBacklogCausesRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node, signer := startExternalCluster(t)
		signer.delayMs.Store(maxSigningDelay.Milliseconds() / 2)
		var err error
		for number := uint64(1); number < 40 && err == nil; number++ {
			err = node.submitOperations(newTransfer(number, 1, time.Now().Add(time.Minute).UnixMilli()))[0].Err
			time.Sleep(100 * time.Millisecond)
		}
		require.ErrorIs(t, err, outbox.ErrSignerUnavailable)
	})
}

func TestSignedBatchLeavesBeforeItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node, signer := startExternalCluster(t)
		signer.delayMs.Store(maxSigningMargin.Milliseconds())
		requireError(t, nil, node.stopService())
		leadTimes, seen := make(chan time.Duration, 2), map[protocol.Hash]bool{}
		var mutex sync.Mutex
		node.config.Send = func(envelope protocol.Envelope) {
			mutex.Lock()
			defer mutex.Unlock()
			if message := envelope.Message.(*submission.BatchMessage); !seen[message.Batches[0].Digest] {
				seen[message.Batches[0].Digest] = true
				leadTimes <- time.Until(node.config.Network.GetSlotTime(message.Slot))
			}
		}
		node.openService()
		sendTransfer := func(number uint64) time.Duration {
			synctest.Wait()
			node.HandleConditions(submission.Conditions{}, nil)
			node.submitOperations(newTransfer(number, 1, time.Now().Add(time.Minute).UnixMilli()))
			return receiveValue(t, leadTimes)
		}
		require.Negative(t, sendTransfer(1), "the router does not know the delay yet")
		require.Positive(t, sendTransfer(2))
	})
}
