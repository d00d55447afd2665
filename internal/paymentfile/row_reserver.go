package paymentfile

import "context"

// RowReserver is called before rowCount rows of a reference's earlier runs are read into memory. Its error ends the
// plan or the cancellation. The calls for one of those are sequential, and each states a total.
type RowReserver func(rowCount int) error

type rowReserverKey struct{}

// WithRowReserver returns a context under which NewPlan, Plan.Send and CancelPayments call reserveRows.
func WithRowReserver(ctx context.Context, reserveRows RowReserver) context.Context {
	return context.WithValue(ctx, rowReserverKey{}, reserveRows)
}

func reserveRows(ctx context.Context, rowCount int) error {
	if reserve, isSet := ctx.Value(rowReserverKey{}).(RowReserver); isSet {
		return reserve(rowCount)
	}
	return nil
}
