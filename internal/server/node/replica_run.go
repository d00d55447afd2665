package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
)

// replicaRun is a replica with everything that must end with it. Its queues can hold filtered blocks.
type replicaRun struct {
	*replica.Replica
	events      chan consensus.Event
	localEvents localQueue
	metrics     recordingRegisterer
	done        <-chan struct{}
	cancel      context.CancelFunc
}

// recordingRegisterer remembers the collectors of promauto, which calls only MustRegister.
type recordingRegisterer struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *recordingRegisterer) MustRegister(collectors ...prometheus.Collector) {
	r.Registerer.MustRegister(collectors...)
	r.collectors = append(r.collectors, collectors...)
}

func (r *replicaRun) stopReplica() {
	r.cancel()
	for _, collector := range r.metrics.collectors {
		r.metrics.Unregister(collector)
	}
}

func (n *node) describeStoredState(votes votelog.Contents) consensus.StoredState {
	head := n.state.GetHead()
	stored := consensus.StoredState{Head: head.Summary, Certificate: head.Certificate, VoteLog: votes.Records, IsVoteLogIntact: votes.IsIntact}
	for _, transition := range n.state.GetTransitions() {
		stored.EpochEnds = append(stored.EpochEnds, transition.Certificate)
	}
	return stored
}

// openReplica starts a replica that ends with ctx at the latest. previous is that of replica.Config.
func (n *node) openReplica(ctx context.Context, stored consensus.StoredState, previous *replica.Replica) (err error) {
	run := &replicaRun{
		events: make(chan consensus.Event, eventQueueLength), localEvents: localQueue{isReady: make(chan struct{}, 1)},
		metrics: recordingRegisterer{Registerer: n.registry},
	}
	ctx, run.cancel = context.WithCancel(ctx)
	run.done = ctx.Done()
	config := consensus.Config{
		Network: n.network, Self: n.self, Signer: n.Keys.newConsensusSigner(), Peers: n.transport, Blocks: n.blocks, State: n.state,
		StallTimeout: n.StallTimeout, IgnoresStalls: n.IgnoresStalls, GetClockOffset: n.clock.GetSignerOffset, VoteDissemination: n.VoteDissemination,
		IsClockCorroborated: n.clock.IsCorroborated, FindEpochEnd: n.findEpochEnd,
	}
	rand.Read(config.Nonce[:])
	var sampleSecret [16]byte
	rand.Read(sampleSecret[:])
	run.Replica, err = replica.New(replica.Config{
		Core: config, Driver: driver{n, run}, Hooks: replica.Hooks{WrapMachine: n.Hooks.WrapMachine, WrapSend: n.Hooks.WrapSend},
		SampleSecret: sampleSecret, RunReconstruction: n.runReconstruction, Registerer: &run.metrics, Logger: n.Logger, Previous: previous,
		FindRestoredEnvelope: n.findRestoredEnvelope,
	}, stored)
	if errors.Is(err, consensus.ErrMissingFinalBlock) {
		return fmt.Errorf("%w in %s: %w", statestore.ErrCorrupt, n.getPath(blocksDirectoryName), err)
	} else if err != nil {
		return err
	}
	n.replica.Store(run)
	n.tentativeChain.Store(new([]*ledger.Diff))
	n.publishStatus(time.Now())
	return nil
}

// replaceReplica follows replica.ErrRoleGained, on the goroutine of runCore. The API and the outbox keep accepting payments.
func (n *node) replaceReplica(ctx context.Context) error {
	startedAt, previous := time.Now(), n.replica.Load()
	previous.stopReplica()
	for previous.RequestBlockSync(); previous.IsWriting(); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	n.blocks.ReleaseAll()
	votes, err := n.voteLog.ReadContents()
	if err != nil {
		return err
	}
	n.submissions.HandleTentativeChain(nil)
	if err := n.openReplica(ctx, n.describeStoredState(votes), previous.Replica); err != nil {
		return err
	}
	n.Logger.Info("restarted consensus as a signer or producer", "duration", time.Since(startedAt))
	return nil
}
