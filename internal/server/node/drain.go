package node

import "context"

// newDrainingContext returns a context that ends after parent, once the API has drained its requests.
func (n *node) newDrainingContext(parent context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stopWatching := context.AfterFunc(parent, func() {
		if handler := n.apiHandler.Load(); handler != nil {
			handler.DrainRequests()
		}
		cancel()
	})
	return ctx, func() {
		stopWatching()
		cancel()
	}
}
