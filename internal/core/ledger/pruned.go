package ledger

import "errors"

// ErrPruned is wrapped by the error of a read of final history that the node does not hold.
var ErrPruned = errors.New("the requested history is pruned")
