package protobuf

import "errors"

// The causes of an Error.
var (
	ErrMalformed     = errors.New("invalid wire format")
	ErrInvalidUTF8   = errors.New("invalid UTF-8")
	ErrRepeatedField = errors.New("the field occurs twice")
	ErrUnknownField  = errors.New("unknown field")
	ErrWrongType     = errors.New("the value does not have the field's type")
	ErrInvalidTime   = errors.New("expected a timestamp after 0001-01-01T00:00:00Z and before the year 10000")
)

// Error is a defect of one message. It never quotes a value, which could be a memo.
type Error struct {
	Field string // A path such as payment.charges.0.amount, with the number of an unknown field. Empty for the whole message.
	Cause error
}

func (e *Error) Error() string {
	if e.Field == "" {
		return e.Cause.Error()
	}
	return e.Field + ": " + e.Cause.Error()
}

func (e *Error) Unwrap() error { return e.Cause }

func (e *Error) prependField(name string) *Error {
	if e.Field != "" {
		name += "." + e.Field
	}
	return &Error{name, e.Cause}
}
