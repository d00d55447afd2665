package transport

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// hostResolver is the part of net.Resolver that a transport uses.
type hostResolver interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
}

// resolvedAddresses caches the IP addresses of a peer's host name, with its port.
type resolvedAddresses struct {
	lookups singleflight.Group
	latest  atomic.Pointer[[]string]
}

// resolveAddress starts a look-up, and waits for it only if none has succeeded before. So a slow or
// failed nameserver delays no reconnection, and the dial after a changed record uses the new address.
func (t *Transport) resolveAddress(p *peer) ([]string, error) {
	host, port, err := net.SplitHostPort(p.address)
	if err != nil || t.resolver == nil || net.ParseIP(host) != nil {
		return []string{p.address}, err
	}
	result := p.resolved.lookups.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(t.ctx, t.timing.resolveTimeout)
		defer cancel()
		addresses, err := t.resolver.LookupHost(ctx, host)
		if err != nil {
			return nil, err
		}
		for index, ip := range addresses {
			addresses[index] = net.JoinHostPort(ip, port)
		}
		p.resolved.latest.Store(&addresses)
		return addresses, nil
	})
	if p.resolved.latest.Load() == nil {
		lookup := <-result
		if lookup.Err != nil {
			return nil, lookup.Err
		}
	}
	return *p.resolved.latest.Load(), nil
}

// dialPeer tries each address of p until one leads to that peer.
func (t *Transport) dialPeer(p *peer, lane Lane) error {
	addresses, err := t.resolveAddress(p)
	for _, address := range addresses {
		err = t.dialAddress(p, lane, address)
		if err == nil || isRejection(err) {
			break
		}
	}
	return err
}

func (t *Transport) dialAddress(p *peer, lane Lane, address string) error {
	ctx, cancel := context.WithTimeout(t.ctx, t.timing.connectTimeout)
	defer cancel()
	conn, err := t.config.Dial(ctx, p.index, address)
	if err != nil {
		return err
	}
	return t.establishConnection(t.ctx, conn, t.tlsConfig.Clone(), p, lane)
}
