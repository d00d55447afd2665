package labnet

import (
	"context"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
)

// Session is a cluster as its clients see it, whether it runs on this machine or on Spec.Hosts.
type Session struct {
	Description
	// RunFaults is Cluster.RunFaults. Hosts apply the schedule themselves.
	RunFaults func(ctx context.Context, loadStart time.Time) error
	Close     func() error
	// Packets is nil without Spec.Packets.
	Packets *packetnet.Client
}

// OpenSession starts a local cluster unless spec has hosts. The caller must call Close.
func OpenSession(ctx context.Context, spec Spec) (Session, error) {
	if spec.Packets != nil {
		return openPacketSession(ctx, spec)
	}
	if len(spec.Hosts) > 0 {
		description, err := Describe(spec)
		return Session{description, func(context.Context, time.Time) error { return nil }, func() error { return nil }, nil}, err
	}
	cluster, err := Start(ctx, spec)
	if err != nil {
		return Session{}, err
	}
	return Session{Description{Nodes: cluster.Nodes}, cluster.RunFaults, cluster.Stop, nil}, nil
}
